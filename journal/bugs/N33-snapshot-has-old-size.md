# N33: A snapshot after a resize has the old size

**Found by.** An independent tester (a model), volume part.

**Symptom.** Snapshot, resize, snapshot on a detached volume: the second snapshot, its clones and its backups had the
old size.

**Cause.** The controller keeps its writer of a detached volume for a second, and a resize starts no generation.

**Fix.** A writer that is smaller than the record is replaced.

**Cost.** One more recovery in that case.

**Test.** `tests/regression/test_snapshot_requests.py::test_snapshot_of_a_detached_volume_has_its_new_size`
