# N382: Two more disconnections behind a waiting request count as open

**Found by:** An independent tester (a model), review of the fixes of N364 to N367.

**Symptom:** A client flushed `log` while its disks stalled, reconnected, and sent a flush, which waited, and `NBD_CMD_DISC`. Or it sent a waiting write and `NBD_CMD_DISC` on one connection, and closed its other one without that request.
The migration destination of `data` then admitted a write. After a host failure only that write existed.

**Cause:** The fix of [N367](N367-disconnect-behind-waiting-request.md) is incomplete; this is no regression. `record_disconnect` keeps the `connection` marker of every client without `may_write`, even if no write waits.
`record_disconnect_request` does not run when the client's other connection ends.

**Fix:** A handover, a detach and a stop no longer rely on the `connection` marker of another volume: see the barrier of [N300](N300-restore-with-unsaved-writes.md).
Removing that marker in more cases was rejected, because a connection with a waiting write learns of a lost flush through it.

**Cost:** That of the barrier.

**Test:** `test_disconnect_behind_a_waiting_flush_closes_the_volume` for the first trigger, with a partition instead of a stall, and `CrossVolumeTest.MigrationWaitsForAVolumeThatWasClosedOnTwoConnections` for the second.
