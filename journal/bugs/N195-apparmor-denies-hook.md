# N195: AppArmor denied the libvirt hook, so no domain started

**Found by.** An independent tester (a model), review of the fix of N190.

**Symptom.** With Debian's profile for libvirtd, `virsh start` failed for every domain, also without a volume.

**Cause.** The hook is a symbolic link, and the profile does not allow the execution of its target in `/usr/lib/firn`.

**Fix.** The link points to `/usr/bin/firn-libvirt`, which the profile allows.

**Cost.** None.

**Test.** `test_hook_is_linked_to_a_path_that_apparmor_lets_libvirt_execute` in `tests/regression/test_packaged_agent.py` checks the package's script. CI loads no profile.
