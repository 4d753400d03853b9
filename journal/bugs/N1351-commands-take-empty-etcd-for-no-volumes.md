# N1351: `agent evacuate` and `scrub` took an empty etcd for "no volumes"

**Found by:** an independent tester (a model).

**How it showed.** Before the rebuild, both succeeded without doing anything, and `scrub NAME` answered `not_found`.

**Cause.** Only `volume list` and the API's listing of volumes checked that the records are complete.

**Fix.** `volume list`, `mirror list`, `scrub` and `agent evacuate` share `check_listing()`, which refuses an empty answer and warns about a partial one.
`agent forget`, the API's list of images and an incremental import into a missing volume fail as unavailable. `agent list` has a null `volume_count`.
The guard is not in the listing itself, because `status` and the rebuild need the records of an incomplete store.

**Cost.** Four or more reads of etcd for each of these commands.

**Test.** `test_commands_take_no_empty_etcd_for_a_cluster_without_volumes` in `tests/regression/test_recovery_answers.py`. It does not cover `mirror list` and the import.
