# N434: A stopped agent's barrier outlasts the use of its volume

**Found by:** An independent tester (a model), review of the fixes of N382 and N300.

**Symptom:** A process writes `log` and has `data` open. The agent of `data` stops, and the process closes `data`. Flushes of `log` wait for durability until that agent starts again. If `data` was also taken by another host and renamed, they wait until the process ends. No data is at risk.

**Cause:** A regression of the barrier of [N300](N300-restore-with-unsaved-writes.md). Only its own agent removes it. After a rename, that agent cannot tell that the attachment has ended, and keeps its buffer and markers.

**Fix:** None. No other agent can tell that the process has closed `data`, and an expiry would permit a restore after a lost flush. Removing the barrier of an attachment whose volume has no record was not tried: a rebuild of the metadata can restore that attachment.

**Test:** `regression/test_unwritten_volume_order.py::test_flush_is_early_after_the_volume_of_a_stopped_agent_is_closed`, an expected failure.

## Final fix

The [redesign](../guest-order.md) replaced the markers and their tests. A stop seals nothing while the guest has a running volume. The stopped attachment is then not restorable after a reboot.

**Test:** `test_flush_is_early_after_the_volume_of_a_stopped_agent_is_closed`.
