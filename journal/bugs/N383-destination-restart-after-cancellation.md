# N383: A restart of the destination's agent after a cancelled migration blocks writes

**Found by:** An independent tester (a model), review of the fixes of N364 to N367.

**Symptom:** As in [N366](N366-cancelled-migration-with-restarting-source.md), but the destination's agent restarted before the source's returned. A write on a new connection to `data` still waited after 25 s, although `log` was never written.
By the code, another reconnection ends the wait.

**Cause:** A regression that the fix of N366 removed only in part. `release_saved_clients` does not survive a restart: `begin_resume` removes the buffer and the index, so the remaining `early_flush` marker counts as lost.

**Fix:** `begin_resume` recognizes the buffer of an ended incoming attachment with clients: it has no operation, and its content origin names the source. If that is still attached,
`release_saved_clients` starts again. If it has ended cleanly, the markers are removed. Otherwise they stay as evidence of a loss.

**Cost:** That of N366, now also after a restart: the empty buffer stays, and a reconnection does not end the wait, until the source answers or has ended.

**Test:** `test_destination_restart_after_a_cancelled_migration_blocks_no_write`. In `CrossVolumeTest.DestinationRestartAfterACancellationWaitsForTheSource`, the write waits for a stalled source, and no longer.
