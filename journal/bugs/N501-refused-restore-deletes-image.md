# N501: Under libvirt 11.3, a refused restore deleted the saved memory

**Found by:** An independent tester (a model).

**Symptom:** If the hook refused the image of a `managedsave`, even only because etcd was down, `virsh start` reported success, started nothing and deleted the image.

**Cause:** That version takes a failure of the `restore` hook for a successful restore.

**Fix:** That hook no longer fails. It writes any error, also an unexpected exception, into the metadata of the XML that it returns, and the `prepare` hook fails with it. libvirt discards that XML with the failed start.
The check itself stays in `restore`, because only that hook can replace the socket of a hot-plugged volume.

**Cost:** A refusal comes after libvirt has probed QEMU.

**Test:** `test_refused_restore_keeps_the_managed_image` in `tests/regression/test_libvirt_restore.py`. With libvirt 9.0 it checks which hook fails. CI also runs it with libvirt 11.3.0, where `virsh start` reports no error without the fix.
That version refuses `snapshot-revert` for a domain with an NBD disk, so a revert does not bypass the check.
