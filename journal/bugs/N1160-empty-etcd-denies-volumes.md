# N1160: an empty etcd reported existing volumes as deleted

**Found by:** an independent tester (a model).

**How it showed.** Between the loss of etcd and the rebuild, the API answered `GET` and `DELETE` of a volume with 404 and listed no volumes. The volume then returned with its data.

**Cause.** A missing record counted as `not_found` unless the store had the mark `incomplete`. An empty store lacks it, and so does a restored one until its rebuild begins.

**Fix.** `check_store_intact()` precedes every such answer; see [the decision](../missing-records.md). It covers volumes, projects and empty lists of them, and the label that a command stores after a change.
The agent's decisions to close a kept connection, to end an incoming migration and to stop resuming use the same lookup.

**Cost.** A lookup of a missing volume makes up to five more requests to etcd, three more before the first creation. Before any server has started, a new cluster answers `unavailable`.
The API lists no volumes while a rebuild is incomplete. One new key, `rebuild/replaces_store`.

**Test.** `test_volume_is_not_reported_as_deleted_before_the_rebuild` and `test_new_cluster_reports_missing_volumes` in `tests/regression/test_missing_records.py`.
