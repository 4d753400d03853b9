# K14: a clone's read of intact data failed on an old etcd

Already recorded by the developers (models).

**How it showed.** The parent's column had moved since the etcd snapshot. The read failed with EIO.

**Cause.** Every member in the parent's record lacked the column, and reading the record again changed nothing.

**Fix.** Before a clone reports the loss, it compares the parent's record with the disks. That marks the record, and the
read waits for its restoration.

**Cost.** A read of inherited data that is lost is tried twice.

**Test.** `test_clone_waits_for_the_record_of_a_parent_that_has_moved` in `tests/regression/test_old_etcd.py`.
