# K20: An idle device that failed writes counted as healthy for an hour

**Found by:** Already recorded by the developers (models).

**Symptom:** Health stayed `ok` while the device accepted discards but no writes.

**Cause:** The periodic check discarded a block and wrote it only hourly, to save wear.

**Fix:** The check writes the block every 5 s while the disk is idle. A disk with bad sectors that still takes writes is repaired in place,
and is a full copy after each repair. One that keeps failing reads is [drained](N503-disk-with-read-errors.md).

**Cost:** 71 MB of writes per idle disk and day. Counted against one guest that commits 16 KiB a minute on an otherwise idle cluster, that raises
the device amplification of `LoneCommitTest` from under 6 to 40.

**Test:** `DeviceWriteTest.IdleDiskThatFailsOnlyWritesIsFoundWithinTwoChecks`.
