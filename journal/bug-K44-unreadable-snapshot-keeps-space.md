# K44: An unreadable snapshot keeps the space of deleted ones (open)

Already recorded by the developers (models).

**How it shows.** Deleting a snapshot frees nothing while another snapshot of the volume has an unreadable map page.

**Cause.** That page stops all sweeps of the volume, until its snapshot is deleted too.

**What was tried.** No attempt is recorded.

**Test.** `test_unreadable_snapshot_does_not_keep_the_space_of_another` in `tests/regression/test_damaged_volumes.py` is expected to fail.
