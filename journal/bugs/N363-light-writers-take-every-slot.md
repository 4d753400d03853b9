# N363: Many lightly writing volumes took every slot of an empty cluster (partly fixed)

**Found by:** An independent tester (a model), core part.

**Symptom:** On 8 disks of 2 GiB, 230 volumes each wrote 4 KiB every 0.7 s. After 3 MB no slot was free, and writes stopped.

**Cause:** Each small entry opened a log extent in another column. Once the disks were full, all volumes cleaned at once, and their copies and map pages took the reserve.
Only a committed checkpoint deletes extents. In the simulator, 119 checkpoints were running with one slot free in the whole cluster.

**Fix:** A disk that has free space but grants a column no reserve is oversubscribed. A volume on it that appends less than one extent per second stays in its open extents,
also in a full column. Without that last rule, volumes left the disks that filled first, and 5 of 16 simulator draws still stopped. With it, 30 of 30 pass.
A volume without any grant does not clean its only log extent while that is open and has live data, because the copy would take the slot that it frees.

**Still open:** A written volume needs two slots, and these disks hold about 500 outside their reserves. In the simulator 238 volumes now keep writing.
With 245 to 330, the disks are full and writes that add data wait, but slots remain for checkpoints. Cleaning still reserves no slot for its checkpoint, so many volumes with more extents,
such as clones, may still use up the reserve. Sharing extents changes the format and was not tried, as for [K43](K43-more-volumes-than-reserve-slots.md).

**Cost:** On oversubscribed disks, a light writer leaves a slow or congested column only when an append stalls or the extent is full. This was not measured.

**Test:** `LightWriterTest.SmallWritesStayInOneExtentOnOversubscribedDisks`, `VolumesShareDisksWithFewerSlotsThanColumns` and `CleaningLeavesSlotsForCheckpointsAfterFirstWritesFillTheDisks`. `VolumesWithUnderTwoSlotsEachCanWrite` is expected to fail.
