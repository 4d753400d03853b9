# N86: The scheduled scrub skipped a briefly silent disk for a cycle

**Found by:** An independent tester (a model), leads part.

**Symptom:** A replica whose server was paused for 8 s at its time was not scrubbed until the next interval.

**Cause:** A disk that was not healthy counted as done.

**Fix:** Such replicas are kept in a list, which is tried every 5 s. etcd has the range of their slots for each disk, from which a new leader derives the list.
Holding the cycle's position back instead would make each new leader repeat all scrubs since the disk fell silent.

**Cost:** One key, which exists only while a scrub is deferred. A new leader may scrub some replicas of such a disk twice.

**Test:** `DeferredScrubTest.ScrubsAReplicaWhoseDiskWasSilentAtItsTime`.
