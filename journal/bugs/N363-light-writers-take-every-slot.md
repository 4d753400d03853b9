# N363: Many lightly writing volumes took every slot of an empty cluster

**Found by:** An independent tester (a model), core part.

**Symptom:** On 8 disks of 2 GiB, 230 volumes each wrote 4 KiB every 0.7 s. After 3 MB no slot was free, and writes stopped.

**Cause:** Each small entry opened a log extent in another column. Once the disks were full, all volumes cleaned at once, and their copies and map pages took the reserve.
Only a committed checkpoint deletes extents. In the simulator, 119 checkpoints were running with one slot free in the whole cluster.

**First fix:** A disk that has free space but grants a column no reserve is oversubscribed. A volume on it that appends less than one extent per second stays in its open extents,
also in a full column. Without that last rule, volumes left the disks that filled first, and 5 of 16 simulator draws still stopped. With it, 30 of 30 pass.
A volume without any grant does not clean its only log extent while that is open and has live data, because the copy would take the slot that it frees.

A written volume still needed two slots, so 238 volumes kept writing in the simulator, and 245 did not.

**Fix:** Extents take [chunks](../chunks.md) as they grow. This also covers N524, the same cause with 100 filled volumes of 32 MiB.

**Cost:** On oversubscribed disks, a light writer leaves a slow or congested column only when an append stalls or the extent is full. This was not measured.

**Test:** `LightWriterTest.SmallWritesStayInOneExtentOnOversubscribedDisks`, `VolumesShareDisksWithFewerSlotsThanColumns` and `CleaningLeavesSlotsForCheckpointsAfterFirstWritesFillTheDisks`. For chunks, `VolumesWithUnderTwoSlotsEachCanWrite` and `AllocationTest.ExtentCostsTheChunksThatItHolds`.
