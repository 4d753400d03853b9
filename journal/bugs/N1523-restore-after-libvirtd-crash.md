# N1523: After a crash of libvirtd during a restore, every start was refused

**Found by:** An independent tester (a model).

**Symptom:** libvirtd ended between the `prepare` hook and the launch of QEMU. Each later start asked for a repetition, until an operator detached the volume.

**Cause:** libvirt calls no `release` hook then. The `restore` hook ended the unused attachment of a failed start only if it had no owner file.

**Fix:** It also does so if the owner is the same domain. The attachment must still have no client and no write.

**Cost:** A `virsh restore` can fail a concurrent start of the same domain.

**Test:** `test_restore_follows_a_start_without_a_release_hook` in `tests/regression/test_libvirt_restore.py`.
