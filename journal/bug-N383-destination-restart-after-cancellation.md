# N383: A restart of the destination's agent after a cancelled migration blocks writes (open)

**Found by:** An independent tester (a model), review of the fixes of N364 to N367.

**Symptom:** As in [N366](bug-N366-cancelled-migration-with-restarting-source.md), but the destination's agent restarted before the source's returned. A write on a new connection to `data` still waited after 25 s, although `log` was never written.
By the code, another reconnection ends the wait.

**Cause:** A regression that the fix of N366 removed only in part. `release_saved_clients` does not survive a restart: `begin_resume` removes the buffer and the index, so the remaining `early_flush` marker counts as lost.

**Fix:** None. Proposed, but not built for lack of time: restart `release_saved_clients` from `begin_resume` for an ended buffer that has clients. Its content origin names the source.
The fix of N220 caused N366 and this remainder. That fix stays, because the older bug broke the order of writes, whereas this one loses nothing.

**Cost:** None.

**Test:** `test_destination_restart_after_a_cancelled_migration_blocks_no_write`, an expected failure.
