# N230: A late server's copy of the disk records undoes later marks (open)

**Found by.** An independent tester (a model), review of the fix of K9.

**Symptom.** A disk that was declared lost between two runs of `metadata rebuild` was `draining` again, and had to be declared lost once more. A server that had been down
through an earlier recovery brought back a cancelled drain. No data was lost.

**Cause.** `register_saved_disk()` takes a declaration before the latest report for rolled-back content, also if that report has the same records as the one before.
And `SavedDiskInventory` takes any incomplete rebuild for the first one of its store, in which the servers with current copies report nothing.

**Fix.** None tried.

**Test.** `test_late_server_does_not_undo_the_loss_of_a_disk` in `tests/regression/test_old_etcd.py`, an expected failure, shows the first case.
