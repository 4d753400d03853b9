# N435: A barrier survived a downgrade, and delayed flushes after the next upgrade

**Found by:** An independent tester (a model), review of the fixes of N382 and N300.

**Symptom:** A guest wrote `log` and had `data` open. The agent was rolled back to 5078e2d, the guest closed `data`, and the agent was upgraded again. Every flush of `log` then waited for durability.

**Cause:** A regression of the barrier of [N300](N300-restore-with-unsaved-writes.md). The stop left a `barrier` marker. The earlier release does not know that kind, so it removed only the client's other files.

**Fix:** A barrier counts only while the index of its attachment lists the client. That entry is created before each marker, and removed after them.

**Cost:** One more directory listing per flush while a barrier exists. If the process opens the same attachment again, the old barrier counts until it closes that.

**Test:** `regression/test_order_barriers.py::test_barrier_that_an_earlier_release_has_left_delays_no_flush`.

The [redesign](../guest-order.md) removed the barrier and that test. `test_unwritten_volume_order.py` checks the stops, and `MarkerConversionTest` a leftover marker.
