# N433: An agent that was stopped during a resume left no barrier

**Found by:** An independent tester (a model), review of the fixes of N382 and N300.

**Symptom:** The agent of `data` crashed, and got SIGTERM while it resumed. Later flushes of `log` on another agent were early. A host failure lost them, and `data` was restorable.

**Cause:** `start_attachment` ended the service of a stopping agent without `prepare_agent_stop`.

**Fix:** It calls that function, as the stop of a serving attachment does.

**Cost:** That of the barrier of [N300](N300-restore-with-unsaved-writes.md).

**Test:** `regression/test_order_barriers.py::test_agent_that_stops_during_a_resume_leaves_a_barrier`.

The [redesign](../guest-order.md) removed the barrier and that test. `test_unwritten_volume_order.py` checks the stops, and `MarkerConversionTest` a leftover marker.
