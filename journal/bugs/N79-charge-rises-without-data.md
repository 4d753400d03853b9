# N79: Overwrites and the deletion of a snapshot raise the charge

**Found by.** An independent tester (a model), api part.

**Symptom.** Overwrites raised a charge from 33 to 67 MiB, and the deletion of a cloned snapshot from 48 to 128 MiB.

**Cause.** The charge used the cleaner's total of retained space. That counts an open extent with all later writes, and
each extent that a clone needs as a whole slot.

**Fix, in part.** The charge has a total of its own: per extent, the retained bytes, and at most what was written to it.
The same steps now give 32 to 48 MiB, and 48 to 49 MiB.

**Still open.** An extent's one stored number, `retained_bytes`, includes more than snapshots hold: the live data that
was appended after a snapshot to an extent that was then open, and the garbage in the extents of a clone's base. Both
are charged. A second number in memory would only postpone the rise to the next attach, so the fix needs a new version
of the directory. Two ways around that were considered, and not implemented. The stored number has no spare range, because a default
extent's slot equals its maximum. Storing only the referenced bytes of a clone's base would report garbage as free that nothing can free.

**Cost.** None.

**Test.** `tests/regression/test_tenant_limits.py`: `test_overwrites_do_not_raise_the_charge` and
`test_deletion_of_a_cloned_snapshot_does_not_raise_the_charge`. Their cases `first` and `garbage` are expected failures.

**Closed** by [the quota on provisioned size](../provisioned-quota.md), which replaces this mechanism. Test: `regression/test_provisioned_quota.py::test_snapshots_overwrites_flattens_and_rollbacks_keep_the_charge`.
