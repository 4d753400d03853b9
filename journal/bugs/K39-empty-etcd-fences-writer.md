# K39: an empty etcd disconnected a guest

Already recorded by the developers (models).

**How it showed.** With an empty etcd at the old address, one bad copy made the writer read its record, and fail.

**Cause.** A missing record was taken for a deletion.

**Fix.** The writer fails only if etcd has the volume's tombstone or its record under another name. The disks fence it
in every other case.

**Cost.** None.

**Test.** `test_empty_etcd_does_not_fence_a_writer` in `tests/regression/test_old_etcd.py`.
