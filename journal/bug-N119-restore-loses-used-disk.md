# N119: a restore after a rebuild declared disks lost that were in use

Found by an independent tester (a model), operator part.

**How it showed.** A rebuild without a backup forgot that three disks were lost, and new volumes were placed on them. A
later `metadata restore` exited with 0 and left those volumes without a copy.

**Cause.** The restore copied the backup's `lost` state without looking at the disk's columns. It also cleared later
maintenance and drain marks.

**Fix.** If etcd already has volume records, a registered disk that the backup calls lost is only drained. On an empty
etcd the same holds if the disk reports a volume or a column version that is later than the backup. That covers a second
loss of etcd with the same old backup, unless the disk is silent during that restore. A restore never clears a mark.

**Cost.** Such a disk must be declared lost again after its drain.

**Test.** `test_restore_keeps_a_lost_disk_that_is_in_use_again` in `tests/regression/test_old_etcd.py`.
