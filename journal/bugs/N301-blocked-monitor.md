# N301: One blocked QEMU stopped the resume service for every guest

**Found by:** An independent tester (a model), clients part.

**Symptom:** One guest had a write waiting at its quota and an I/O error on another disk, so its monitor blocked. An unrelated guest then stayed paused after `resize --reconnect`.

**Cause:** Each step of the service handled all domains in one loop, and a timeout ended the pass.

**Fix:** Every step that calls libvirt for a domain runs in a thread per domain, and is not repeated for that domain until it returns. The steps that resume, restart devices and reconnect NBD disks skip a domain whose monitor is occupied, so that waiting calls do not accumulate in libvirtd.

**Cost:** A newly blocked call delays the next pass by 2 s. It still holds one of libvirtd's worker threads, so by reading, 20 blocked guests exhaust the default `max_workers`.

**Test:** `test_service_resumes_a_guest_while_the_monitor_of_another_blocks` in `tests/regression/test_libvirt_hot_plug.py`.
