# N338: Writes used the room that a flatten had reserved

**Found by.** An independent tester (a model), clients part.

**Symptom.** While a clone with a snapshot was flattened, another volume wrote new data. The project ended at 668 of 528 MiB.

**Cause.** Only clones, snapshots, rollbacks and flattens read the reservations. The limits of attached volumes ignored them.

**Fix.** The controller subtracts all reservations before it divides a quota, and so does an agent without a controller. That
of a flatten names its volume and the volume's `snapshot_bytes`, so that only the part counts that is not charged yet. The
controller renews it while the flatten runs; it used to expire after two minutes.

**Cost.** One more etcd read per round. The value of a reservation has three more fields; one without them is still valid.
Near the quota, growth can wait for a round after a clone or snapshot, and for two minutes after one whose command was killed.
A snapshot of the volume during its flatten counts as progress, so writes can take as much of the reservation as that snapshot
adds. Nothing renews a reservation without a controller, or before the controller has seen an attached volume in any project.

**Test.** `tests/regression/test_quota_room.py::test_write_does_not_use_the_room_of_a_running_flatten`. The renewal and the
agent's part have no automated test.
