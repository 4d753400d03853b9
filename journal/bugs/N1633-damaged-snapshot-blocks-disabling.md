# N1633: A standby whose complete snapshot had a damaged directory stayed `disabling`

**Found by:** An independent tester (a model).

**Symptom:** Every replica of the directory of the last complete snapshot was damaged, and a partial transfer had written a later, valid one. `mirror disable` failed for good, so the volume could not be deleted.

**Cause:** After a rollback that failed with `data_loss`, only volumes whose current directory was unreadable were released.

**Fix:** Each volume is then rolled back separately. One for which that fails with `data_loss` becomes an incomplete import, which can be deleted, or rolled back to an intact restore point.

**Cost:** None. A promotion of that standby keeps reporting the damage until `mirror disable` replaces it.

**Test:** `test_standby_with_a_damaged_snapshot_directory_is_disabled` in `tests/regression/test_mirror_progress.py`.
