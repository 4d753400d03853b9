# N412: Each autostart blocked libvirtd for 40 s

**Found by:** An independent tester (a model), clients part.

**Symptom:** After a boot, domains with `virsh autostart` and a Firn volume started 40 s apart, and libvirtd answered no client until the last had started.

**Cause:** The fix of K58 makes two hooks wait up to 20 s each until `virsh` has connected. libvirtd starts those domains during its initialization, and accepts no client until that ends.

**Fix:** The hook does not wait while its parent has the thread `daemon-init`. The calls of `virsh` still record the metadata when the initialization has ended.

**Cost:** None. As before, a save or migration that libvirtd accepts right after its initialization can precede those calls, with the refusal of K58.
The thread's name is not a documented interface; it was checked with libvirt 9.0. Under another name the waits would return.

**Test:** `tests/regression/test_libvirt_hook.py::test_autostart_does_not_wait_for_libvirtd_and_records_the_attachment`.
