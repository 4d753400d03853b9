# N314: A flatten after a rollback passed the quota

**Found by:** An independent tester (a model), clients part.

**Symptom:** Twelve flattens raised a project to almost five times its quota.

**Cause:** The estimate counted what the oldest snapshot inherits. After a rollback, a later one can inherit more.

**Fix:** The agent that measures the snapshots reports what they inherit together.

**Cost:** An added field in the reply of `ListSnapshots`. With an agent of an earlier release the old estimate applies.

**Test:** `test_flatten_needs_room_for_what_a_later_snapshot_inherits`.
