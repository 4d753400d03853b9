# N357: Detaches without writes used up the reserve (partly fixed)

**Found by:** An independent tester (a model), core part.

**Symptom:** On three full disks of 700 MiB, 20 volumes with data were attached and detached without a request. That took 504 MiB, and the trim of another volume then waited.

**Cause:** The final checkpoint closed every open extent, and so stored its directory in a new one. The fix of N72 skipped it only for a volume without extents.

**Fix:** On full disks it keeps an open map extent, and is skipped if it would neither store a change nor delete an extent.

**Still open:** An attach on full disks starts cleaning. A detach that interrupts it keeps both the victim and its copy until the next attach. The script, which detaches at once,
still took 144 and 288 MiB in two runs, and its trim completed. More volumes can use up the reserve in this way, as in [K43](K43-more-volumes-than-reserve-slots.md).

**Tried:** Not cleaning a volume's only data extent on full disks without a grant. With 20 volumes of 1 or 4 MiB and 21 free slots, three runs with that rule lost no slot.
Without it, two lost none, one lost one slot, and one did not end within 80 s on a loaded host, for an unknown reason. The simulator lost at most one slot either way. That shows no clear gain, so it was not kept.

**Cost:** None.

**Test:** `FullClusterCheckpointTest.DetachWithoutWritesTakesNoSpace`.
