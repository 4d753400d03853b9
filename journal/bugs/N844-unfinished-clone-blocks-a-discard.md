# N844: An unfinished clone blocked the discard of its deleted parent

**Found by:** Simulator seed 3780, in its liveness check.

**Symptom:** After a rollback of etcd, a client asked for a clone of a volume that had been deleted, and of which etcd knew nothing. The creation waited for a rebuild,
and the rebuild refused to discard the parent, because of that clone. Its advice, to start servers or declare disks lost, did not help.

**Decision:** The refusal stays. A record that is `creating` in an older etcd may belong to a clone that was completed and used since, so the rebuild cannot ignore it.
The error now also advises deleting the clone, which works. The simulated operator follows that advice, but only for a clone that is still being created and was never confirmed.

**Second fix:** The error gave that advice also for a `ready` clone, which holds data. A review (by a model) found this. It is now given only for a clone that is `creating`.

**Test:** `MetadataRebuildTest.DiscardsAParentAfterTheDeletionOfItsUnfinishedClone` and `RefusedDiscardDoesNotAdviseDeletingAReadyClone`.
