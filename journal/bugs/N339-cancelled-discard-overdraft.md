# N339: Writes before a cancelled discard nearly doubled a quota

**Found by.** An independent tester (a model), clients part.

**Symptom.** At the quota, a vhost-user-blk client queued 200 MiB of writes and a discard of as much, and disconnected before
the discard started. 380 of 200 MiB stayed charged.

**Cause.** The overdraft of [K32](K32-trim-behind-write-at-quota.md) was bounded only by what the trims would free.

**Fix.** Trims release writes only if those are never more than 64 MiB ahead of them. An NBD connection had that bound already.
Applying the discard without the cancelled writes before it would break the order of the client's requests.

**Cost.** A guest that queues more growth before its trims waits until the quota is raised. A cancelled trim still leaves up to
64 MiB, once. On disks that store less per second, that is more than the writes of a second.

**Test.** `tests/regression/test_quota_room.py::test_trim_does_not_release_more_than_64_mib_of_writes`. `test_cancelled_discard_leaves_at_most_the_writes_of_a_second` is expected to fail.

**Closed** by [the quota on provisioned size](../provisioned-quota.md), which replaces this mechanism. Test: `regression/test_provisioned_quota.py::test_project_above_its_quota_writes_and_discards`.
