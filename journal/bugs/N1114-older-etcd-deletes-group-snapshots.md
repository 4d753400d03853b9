# N1114: an older etcd made the controller delete confirmed snapshots of a group

**Found by:** the developers (models), and shown on real processes by an independent tester (a model).

**How it showed.** etcd was saved during a snapshot of two volumes, and the user later deleted one of the two. After a recovery from that state, the controller deleted the other.

**Cause.** The record of the group was back, and a missing snapshot counted as proof of a failed creation.

**Fix.** Before such a deletion, two servers confirm etcd's history, the store must not be restored, and the record must be unchanged. A rebuild of a restored store removes
the records of groups before it ends that state. No new catalog format is needed.

**Cost.** A group that really was interrupted at the saved state keeps its partial snapshots, each of which is valid. The cleanup of a failed group needs two servers.
A copy of etcd that no server can detect still has the effect.

**Test.** `test_older_etcd_keeps_the_remaining_snapshots_of_a_group` in `tests/regression/test_missing_records.py`, for a snapshot and for a copy of etcd.
`test_undetected_copy_of_etcd_keeps_the_remaining_snapshots_of_a_group` is the expected failure of the remainder.
