# N189: `disk drain` reported a disk of an unrecorded volume as drained

**Found by.** An independent tester (a model), review of the fix of N11.

**Cause.** Without `--wait`, the command counted only the columns that the old etcd knew.

**Fix.** Before it reports a disk as drained, it asks the disks, as `--wait` does.

**Cost.** One query of all disks when nothing is left to move.

**Test.** `test_disk_of_an_unrecorded_volume_is_not_reported_as_drained` in `tests/regression/test_old_etcd.py`.
