# N1194: An abandoned transfer kept the space that a full copy needed

**Found by:** An independent tester (a model).

**Symptom:** After a transfer had filled the standby's site, a full copy of 32 MiB never completed.

**Cause:** Partial snapshots were deleted only with a rollback, which a full copy skips, or after a new snapshot, which full disks refuse.

**Fix:** Every new writer first deletes the partial snapshots that it does not resume, and an earlier target that only some volumes have.

**Cost:** None.

**Tests:** `test_full_copy_replaces_an_abandoned_transfer` in `tests/regression/test_mirror_progress.py`.
