# N441: A refused rollback passed the quota when it was repeated

**Found by:** An independent tester (a model), review of the fixes of N400 and N401.

**Symptom:** On full disks a rollback failed with `no_space`. After space was freed and another volume had used the quota, the same request succeeded, and the project stayed at 96 of 66 MiB. That trigger came with [N401](N401-rollbacks-take-reserve.md). An interrupted rollback had the same effect before.

**Cause:** The controller records a rollback's id before it replaces the map. The client took that id as proof of a complete rollback, whose repetition needs no room.

**Fix:** The controller decides from the disks. It refuses a repetition without room if the snapshot has more live bytes than the latest checkpoint. So a rollback that has replaced the content can still be repeated, also if its figures were never recorded.

**Cost:** None. A controller of an earlier release does not check this.

**Test:** `regression/test_quota_operations.py::test_repetition_of_an_interrupted_rollback_needs_room` and `FullClusterRollbackTest.RollbackWithoutRoomInTheQuotaSucceedsOnlyIfItAddsNoData`.
