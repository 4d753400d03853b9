# N1535: A late etcd transaction deleted confirmed snapshots of a group

**Found by:** An independent tester (a model).

**Symptom:** The agents still ran 0.2.0. A proxy delayed the transaction that writes a group's record by 4 s. The repetition succeeded, and a user deleted one snapshot of the group. The controller then deleted the other.

**Cause:** The transaction only required an absent key, so it wrote the record of a completed group again. A writer of 0.2.0 keeps no evidence of a deleted snapshot, so the group looked incomplete.

**Fix:** That of [N1534](N1534-late-transaction-recreates-volume.md): the removal of the record makes the late transaction fail.

**Cost:** See N1534.

**Test:** `test_completed_snapshot_group_gets_no_record`.
