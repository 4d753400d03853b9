# N21: One project exhausts etcd, extent slots or label space

**Found by.** An independent tester (a model), api part.

**Symptom.** Valid requests with no charge stopped other tenants: resizes filled etcd, empty volumes the disks, and
labels their journals.

**Cause.** The quota counted data only, and nothing limited the rate of changes.

**Fix.** The API starts 10 changes per second for the tokens of one project, after a burst of 1,000. A project with a
quota has at most 32 volumes plus one per 256 MiB of it, and 1 KiB of labels for each such volume.

**Cost.** Further changes wait, and further volumes or labels get `quota_exceeded`. Requests that run together can pass
the two counts by their number. Each API host paces by itself, and a project without a quota has no counts.

**Test.** `tests/regression/test_tenant_limits.py`: `test_quota_limits_the_volumes_and_labels_of_a_project`,
`test_changes_of_a_project_are_paced_after_a_burst`

**Closed** by [the quota on provisioned size](../provisioned-quota.md), which replaces this mechanism. Test: `regression/test_provisioned_quota.py::test_concurrent_creations_do_not_exceed_the_volume_count`.
