# N301: One blocked QEMU stopped the resume service for every guest

**Found by:** An independent tester (a model), clients part.

**Symptom:** One guest had a write waiting at its quota and an I/O error on another disk, so its monitor blocked. An unrelated guest then stayed paused after `resize --reconnect`.

**Cause:** Each step of the service handled all domains in one loop, and a timeout ended the pass.

**Fix:** Every step that calls libvirt for a domain runs in a thread per domain, and is not repeated for that domain until it returns. The steps that resume, restart devices and reconnect NBD disks skip a domain whose monitor is occupied, so that waiting calls do not accumulate in libvirtd.

Each blocked call still held one of libvirtd's worker threads, so 20 blocked guests exhausted them, and `virsh` hung for the whole host. A semaphore now limits the service's monitor calls and resumes
to three quarters of `max_workers` in `libvirtd.conf`.

**Cost:** A newly blocked call delays the next pass by 2 s. With 15 blocked guests by default, the service resumes no other until one returns. A restarted service does not count the calls of its predecessor.

**Test:** `test_service_resumes_a_guest_while_the_monitor_of_another_blocks` and `test_blocked_monitors_leave_a_worker_of_libvirtd` in `tests/regression/test_libvirt_hot_plug.py`.
