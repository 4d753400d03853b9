# N230: A late server's copy of the disk records undoes later marks

**Found by.** An independent tester (a model), review of the fix of K9.

**Symptom.** A disk that was declared lost between two runs of `metadata rebuild` was `draining` again, and had to be declared lost once more. A server that had been down
through an earlier recovery brought back a cancelled drain. No data was lost.

**Cause.** `register_saved_disk()` takes a declaration before the latest report for rolled-back content, also if that report has the same records as the one before.
And `SavedDiskInventory` takes any incomplete rebuild for the first one of its store, in which the servers with current copies report nothing.

**Fix.** A report keeps, for each disk, the revision of the first report that did not call it lost, and a later declaration stands.
A rebuild of a store that has been complete under its present id first reports an empty copy, which supersedes those of earlier stores.

Comparing with the revision of the store's id was rejected: it would keep a loss that an old backup has restored, on a disk that holds data again.
For the same reason, a disk is still drained if it was declared lost before any copy called it working.

**Cost.** Each rebuild reads up to five more keys, and writes one. A report grows by a number per disk.

**Test.** In `tests/regression/test_old_etcd.py`: `test_late_server_does_not_undo_the_loss_of_a_disk` and `test_server_that_missed_a_whole_recovery_restores_no_mark`.
`test_late_server_undoes_a_loss_that_an_obsolete_copy_confirmed` guards against the rejected fix.
