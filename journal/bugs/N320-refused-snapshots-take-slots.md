# N320: refused snapshots took every slot of a full cluster

Found by an independent tester (a model), core part.

**Symptom.** On a full cluster, `snapshot create` of a detached clone failed with `no_space` and kept one slot per disk. After 21 clones no slot was free, and another volume did not recover after an agent restart.

**Cause.** The writer of a detached volume stored a directory before it looked at the request. The fix of N72 covered only attaches.

**Fix.** On full disks it commits the previous directory if the recovery changed nothing. Freeing the space of a volume without extents stores nothing.

**Cost.** A flatten must store its request. For a clone without extents its writer refuses it once only the last quarter of the reserve is left, and the controller [defers it](N346-flatten-refused-when-full.md).

**Test.** `FullClusterAttachTest.RefusedSnapshotsOfDetachedClonesTakeNoSpace` and `FlattensOfUnusedClonesLeaveSlotsForTrimsAndRecoveries`.
