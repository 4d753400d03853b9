# N400: A flatten kept its reservation after the deletion of its snapshot

**Found by:** A lead of an independent tester (a model).

**Symptom:** Near a quota, a clone's only snapshot was deleted during its flatten. A write to another volume waited until the flatten had ended, for 3.4 s. A deletion soon after a flatten delayed it by 1.5 s.

**Cause:** Since [N338](N338-writes-use-reserved-room.md), a flatten reserves what the snapshots inherit, less the growth of `snapshot_bytes`. After the deletion that growth never comes, or is undone.

**Fix:** A deletion that leaves the volume no snapshot releases the reservations of its flattens. The waits were then 1.3 s, about one round of the controller, and 0.4 s.

**Cost:** One more etcd read per deletion in a project. With other snapshots left, or if the command is killed, the room that the deletion frees is still usable only after the flatten and the sweep.

**Test:** `regression/test_quota_room.py::test_flatten_reserves_room_only_while_its_volume_has_a_snapshot`.

**Open:** With other snapshots left, the reservation would have to be measured again while the flatten changes it; that was not tried. `test_flatten_reserves_no_room_if_the_remaining_snapshot_inherits_nothing` is an expected failure.

**Closed** by [the quota on provisioned size](../provisioned-quota.md), which replaces this mechanism. Test: `regression/test_provisioned_quota.py::test_snapshots_overwrites_flattens_and_rollbacks_keep_the_charge`.
