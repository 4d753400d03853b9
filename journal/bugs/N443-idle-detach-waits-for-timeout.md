# N443: On full disks, the detach of an unchanged volume took 10 s

**Found by:** An independent tester (a model), review of the fixes of N400 and N401.

**Symptom:** On full disks, each detach of a volume that had data, but no write since its attach, succeeded only after 10.1 s.

**Cause:** `write_final_checkpoint` spawned its task, and then waited for that task's notification. A task that skips the checkpoint does not suspend, so it notified before the wait began. The wait of a handover checks its condition first, and never skips the checkpoint.

**Fix:** The task sets a flag, and the caller waits only if it is not set.

**Cost:** None.

**Test:** `FullClusterRollbackTest.DetachOfAnUnchangedVolumeDoesNotWaitForTheTimeout`.
