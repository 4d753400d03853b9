# N442: The flatten of a clone without snapshots raises the charge

**Found by:** An independent tester (a model), review of the fixes of N400 and N401.

**Symptom:** During the flatten of an attached clone with 192 MiB of data and no snapshot, a project with a quota of 200 MiB was charged 230 MiB. A write to another volume waited 3.8 s on throttled disks. The charge was right again afterwards. No data is at risk.

**Cause:** `copy_victims` marks every copy as retained until the next reference scan, and retained bytes are charged, although only the current map refers to them.

**Fix:** None, and none was implemented. Reporting no `snapshot_bytes` for a catalog without snapshots and clone bases was considered. It would also drop the charge of a deleted last snapshot before the sweep has freed its space, and change the baseline by which a flatten's reservation shrinks. Both could let a project exceed its quota, which is worse than a wait that ends by itself.

**Test:** `regression/test_quota_operations.py::test_flatten_without_snapshots_does_not_raise_the_charge`, an expected failure.

**Closed** by [the quota on provisioned size](../provisioned-quota.md), which replaces this mechanism. Test: `regression/test_provisioned_quota.py::test_snapshots_overwrites_flattens_and_rollbacks_keep_the_charge`.
