# N58: Two disks that hung together stopped the writes

**Found by:** An independent tester (a model), runtime part.

**Symptom:** No member was marked absent, although two failed disks were.

**Cause:** A stalled disk counts as failed only if it is much slower than every other server, so each excused the other for good.

**Fix:** Disks that have been silent for 4 s no longer excuse each other.

**Cost:** Writes wait for those 4 s.

**Test:** `MembershipTest.TwoDisksThatHangTogetherAreDropped`.

## The 4 s

A disk whose heartbeat [reports a device without a completion](../disk-progress.md#hangs) for 850 ms no longer excuses another. At 13 MB/s on four servers, where no column stays whole, the longest write was 400 to 421 ms in three seeds.
The same holds for a disk that answers no heartbeat for that long. **Tests:** `KnownHungDiskTest.WritesContinueWhileTwoDisksHang`, `FaultPauseTest.TwoPausedServersDelayNoWriteByASecond`.
