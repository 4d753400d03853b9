# N440: A snapshot during a flatten let a project exceed its quota

**Found by:** An independent tester (a model), review of the fixes of N400 and N401.

**Symptom:** A clone's only snapshot was deleted during its flatten, and a new one was taken. Another volume wrote, and the project stayed at 370 of 296 MiB. That was a regression of [N400](N400-deleted-snapshot-keeps-reservation.md). A flatten that began without a snapshot had the same effect in earlier releases.

**Cause:** A snapshot's reservation ended with its command, but what it inherits is charged only when the flatten copies it. Only a flatten that began with snapshots had a reservation for that.

**Fix:** If the volume is flattening, the snapshot's reservation becomes one of the flatten, for the bytes that the volume still inherits. Of several reservations for one volume, only the largest counts against other operations, as it already did against writes.

**Cost:** As after any flatten with snapshots, clones, snapshots and rollbacks near the quota can get `busy` until two minutes after its end.

**Not covered, by reading:** A snapshot has no such reservation if its command fails or is killed after the snapshot was taken, or if it is taken between the quota check and the start of a concurrent flatten.

**Test:** `regression/test_quota_operations.py::test_write_does_not_use_the_room_of_a_snapshot_during_a_flatten` and `test_reservations_of_one_flatten_count_once`.

**Closed** by [the quota on provisioned size](../provisioned-quota.md), which replaces this mechanism. Test: `regression/test_provisioned_quota.py::test_snapshots_overwrites_flattens_and_rollbacks_keep_the_charge`.
