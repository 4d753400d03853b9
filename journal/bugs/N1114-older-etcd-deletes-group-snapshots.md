# N1114: an older etcd made the controller delete confirmed snapshots of a group

**Found by:** the developers (models), and shown on real processes by an independent tester (a model).

**How it showed.** etcd was saved during a snapshot of two volumes, and the user later deleted one of the two. After a recovery from that state, the controller deleted the other.

**Cause.** The record of the group was back, and a missing snapshot counted as proof of a failed creation.

**Fix.** Before such a deletion, two servers confirm etcd's history, the store must not be restored, and the record must be unchanged. A rebuild of a restored store removes
the records of groups before it ends that state.

**Second fix.** A copy of etcd that no server detected still had the effect. Now the disks tell a deletion from a failed creation: a volume's catalog lists
the request ids and creation times of 16 deleted snapshots, those that were created last. The controller undoes a group only if a member has neither the
snapshot nor its id, and has dropped no entry that is as new as the group. Its own deletions leave no entry, so a repeated request can be undone again.

A mark of completion on each snapshot would need a second checkpoint per member and group. The newest creation time alone, without ids, would keep
the remains of a failed group after any deletion from the same second.

**Cost.** A group that really was interrupted at the saved state keeps its partial snapshots, each of which is valid. The cleanup of a failed group needs two servers.
A directory grows by 8 to 264 bytes. Release 0.2.0 ignores the list and drops it, so the first check remains. The fixture is `version-8`.

**Test.** `test_older_etcd_keeps_the_remaining_snapshots_of_a_group` in `tests/regression/test_missing_records.py`, for a snapshot and for a copy of etcd.
For the second fix: `test_undetected_copy_of_etcd_keeps_the_remaining_snapshots_of_a_group` and `SnapshotGroupTest.OldRecordKeepsTheRemainderOfAGroup`.
