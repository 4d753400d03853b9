# N353: At the quota, sufficient trims did not release the waiting writes

**Found by.** An independent tester (a model), clients part.

**Symptom.** A 4 KiB write kept waiting with `project_quota` before (1) a vhost-user-blk discard that also covered it, (2) a
2 MiB overwrite and a 1 MiB trim, or (3) a small trim and a large one that overlapped it.

**Cause.** (1) The vhost-user frontend starts no modification while an earlier one that overlaps it is pending, so admission
never sees the discard. (2) Overwrites counted as growth. (3) A trim that overlapped an earlier one counted as 0 bytes.

**Fix.** For 2 and 3, each waiting write and trim counts the mapped sectors in its range that no earlier waiting trim covers.
A trim frees those, and a write adds its other sectors.

Case 1 is open, and no fix was built. The frontend's rule makes it harmless to repeat pending requests after a reconnection, so
it must stay. Admission would have to count a discard that has not started. For the same reason, any two overlapping
modifications of such a guest hide all discards behind them.

**Cost.** While a trim waits at the quota, the waiting writes load their map pages too.

**Test.** In `tests/regression/test_quota_room.py`: `test_overwrite_does_not_count_against_a_waiting_trim`,
`test_overlapping_trims_release_a_waiting_write`, and the expected failure `test_discard_releases_a_waiting_write_that_it_overlaps`.

**Closed** by [the quota on provisioned size](../provisioned-quota.md), which replaces this mechanism. Test: `regression/test_provisioned_quota.py::test_project_above_its_quota_writes_and_discards`.
