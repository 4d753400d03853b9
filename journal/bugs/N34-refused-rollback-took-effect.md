# N34: A rollback reports a refusal after it has replaced the content

**Found by.** An independent tester (a model), volume part.

**Symptom.** With a concurrent attach, the command failed with `conflict`, and the volume had the snapshot's content.

**Cause.** The attach fenced the controller after its commit. The command repeated its request, which found the volume
attached.

**Fix.** The record shows whether this rollback has begun (see N15). If so, a refusal is reported as `unavailable`, with
an unknown outcome. The controller no longer fails a saved change because the volume was renamed afterwards.

**Cost.** None.

**Test.** `tests/regression/test_snapshot_requests.py::test_rollback_that_took_effect_is_not_reported_as_refused`
