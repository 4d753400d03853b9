# N1650: After a slowdown to 0.75 s per operation, a burst still exceeds the age limit (open)

**Found by:** an independent tester (a model), who tried to break the second fix of [N1102](N1102-burst-after-idle-slowdown.md).

**How it showed:** Idle disks slowed to 750 to 900 ms per operation, and a guest flushed a short burst. Only its first writes were saved within two operations, and the others within three or four.
A power cut lost writes that were 2.1 to 2.85 s old, in three of three runs at 900 ms. Nothing was lost at 700 ms or less.

**Cause:** Not established. The tester suspects the journal's sync at the end of `Disk::append`. No further fix has been tried.

**Test:** The expected failure of N1102 has a latency of 2 s, so none shows this range.
