# N367: A volume that was closed behind a waiting request counted as open

**Found by:** An independent tester (a model), review of the fixes of N220, N300 and N318.

**Symptom:** A client flushed `log` while its disks stalled, and sent a write, which waited, and `NBD_CMD_DISC`. The destination of `data` admitted its write. After a host failure only that write existed.

**Cause:** The `connection` marker stayed until the last request had finished.

**Fix:** It is removed when every connection of the client has sent `NBD_CMD_DISC`. A client that is not yet permitted to write keeps it, because its waiting write learns of a lost flush through that marker.
A dead agent receives no request; the barrier of [N300](N300-restore-with-unsaved-writes.md) covers that.

**Cost:** None.

**Test:** `CrossVolumeTest.DisconnectBehindAWaitingWriteClosesTheVolume`.
