# N357: Detaches without writes used up the reserve (fixed)

**Found by:** An independent tester (a model), core part.

**Symptom:** On three full disks of 700 MiB, 20 volumes with data were attached and detached without a request. That took 504 MiB, and the trim of another volume then waited.

**Cause:** The final checkpoint closed every open extent, and so stored its directory in a new one. The fix of N72 skipped it only for a volume without extents.

**Fix:** On full disks it keeps an open map extent, and is skipped if it would neither store a change nor delete an extent.

An attach on full disks also starts cleaning, and a detach that interrupted it kept both the victim and its partial copy: the script still took 144 and 288 MiB in two runs.
On full disks, a detach now lets the victims in progress finish. In the test, the volume otherwise grew from 1,248 to 1,568 KiB. After a crash, no root names the copy.

**Tried:** Not cleaning a volume's only data extent on full disks without a grant. With 20 volumes of 1 or 4 MiB and 21 free slots, three runs with that rule lost no slot.
Without it, two lost none, one lost one slot, and one did not end within 80 s on a loaded host, for an unknown reason. The simulator lost at most one slot either way. That shows no clear gain, so it was not kept.

**Cost:** A detach on full disks takes up to 0.5 s longer. A victim that needs more than that is still interrupted.

**Test:** `FullClusterCheckpointTest.DetachWithoutWritesTakesNoSpace` and `FullClusterCleaningTest.DetachLeavesNoPartialCopy`.
The first failed in 9 of 70 draws, each time by one chunk. In the traced one the disks were not full: the waiting write of 64 KiB had left less than its size outside the reserve, which a checkpoint may take. The test now fills that too.
Two more of 85 failed. In a traced one, five chunks were free again after the attach. The test now keeps writes queued, and asserts that the disks are full.
