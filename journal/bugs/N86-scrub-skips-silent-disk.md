# N86: The scheduled scrub skipped a briefly silent disk for a cycle

**Found by:** An independent tester (a model), leads part.

**Symptom:** A replica whose server was paused for 8 s at its time was not scrubbed until the next interval.

**Cause:** A disk that was not healthy counted as done.

**Fix:** Such replicas are kept in a list, which is tried every 5 s. A change of the leading controller forgets that list.

**Cost:** None.

**Test:** `RepairTest.ScrubsAReplicaWhoseDiskWasSilentAtItsTime`.
