# N119: a restore after a rebuild declared disks lost that were in use

Found by an independent tester (a model), operator part.

**How it showed.** A rebuild without a backup forgot that three disks were lost, and new volumes were placed on them. A
later `metadata restore` exited with 0 and left those volumes without a copy.

**Cause.** The restore copied the backup's `lost` state without looking at the disk's columns. It also cleared later
maintenance and drain marks.

**Fix.** If etcd already has volume records, a registered disk that the backup calls lost is only drained. On an empty
etcd the same holds if the disk reports a volume or a column version that is later than the backup. That covers a second
loss of etcd with the same old backup, if the disk responds. A restore never clears a mark.

An independent tester (a model) showed in a review that a silent disk, or an etcd snapshot instead of the backup, still lost the volume.
A rebuild now keeps lost marks ([K9](K9-rebuild-loses-confirmed-changes.md)), so such disks are not used again. If an earlier release
has reused them, the servers' copy of the disk records shows that, and they are drained instead, whichever source calls them lost.
A third tester (a model) showed that a snapshot of 5078e2d, which has no store id, was not recognized as old, so the servers replaced their copies with it.
A server that has seen an id now takes a complete store without one for a rollback.

**Cost.** Such a disk must be declared lost again after its drain.

**Test.** `test_restore_keeps_a_lost_disk_that_is_in_use_again`, `test_older_etcd_keeps_a_lost_disk_that_is_in_use_again` and
`test_restore_waits_for_a_silent_lost_disk_that_is_in_use_again` in `tests/regression/test_old_etcd.py`.
