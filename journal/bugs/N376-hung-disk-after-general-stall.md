# N376: After a stall of all disks, a hung one delayed a write for 4 s

**Found by:** An independent tester (a model), review of the fix of N330.

**Symptom:** Three disks stalled for 0.4 s, and one stayed hung. A single write stayed unsaved for 4.0 s, against 1.2 s before that fix.

**Cause:** One slow append made the cluster count as slow, and a waiting guest sends no other.

**Fix:** The measure is the lower of the last two latencies of each disk.

**Cost:** If several appends meet the stall and none follows, the 4 s remain. The agent then sees the same as at the onset of slow disks ([K52](K52-lag-on-slow-disks.md)).

**Test:** `SlowDiskTest.AHungDiskIsDroppedWithinTheAgeLimitAfterAShortStallOfAllDisks`.

## The remaining 4 s

A device that reports no completion for three times the least append latency [hangs](../disk-progress.md#hangs), whatever its backlog. It is dropped after 1.2 s here.
A trace then showed another second: the stall had raised the deadline to 1 s, and a record looked for a column only that often. It now does so every 50 ms.
A steady guest on three servers still waits 750 ms for credit. **Test:** `FaultPauseTest.WaitingGuestIsSavedWithinTheAgeLimitAfterAStallOfAllDisks`.
