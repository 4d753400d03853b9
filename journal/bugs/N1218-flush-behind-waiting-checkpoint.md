# N1218: On full disks, a flush queued behind a checkpoint

**Found by:** An independent tester (a model), by reading the code.

**Symptom:** A flush, and with it every later overwrite, became durable only after a whole checkpoint, which can wait for space.

**Cause:** On full disks a root saves a flush that follows no write. That was declined while a checkpoint ran, but not while one waited for the root of an earlier flush.

**Fix:** It is declined then too, and the flush goes into the log.

**Cost:** Such a flush can open an extent in the volume's grant, as one during a checkpoint does.

**Test:** `FullClusterCheckpointTest.FlushDoesNotQueueBehindAWaitingCheckpoint`.
