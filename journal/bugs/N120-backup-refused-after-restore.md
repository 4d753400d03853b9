# N120: a backup could not replace the file from which etcd was restored

Found by an independent tester (a model), operator part.

**How it showed.** After a complete `metadata restore FILE`, `metadata backup FILE` failed with `conflict` until the new
etcd had reached the revision of the old one.

**Cause.** The command compared the revisions of two different stores.

**Fix.** A restore writes a key with the backup's revision, and the comparison is skipped for that backup.

**Cost.** One key per restored backup.

**Test.** `test_backup_replaces_the_file_from_which_etcd_was_restored` in `tests/regression/test_old_etcd.py`.
