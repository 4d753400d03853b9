# N513: A dead hypervisor kept its volumes

**Found by:** An independent tester (a model).

**Symptom:** Only `--force` or an evacuation freed them, and both needed a person to know that the host was dead.

**Cause:** Nothing measured a host's silence.

**Fix:** The controller does, and an attach can name the silence that it requires. See [the design](../double-faults.md).

**Test:** `TakeoverTest` and `test_takeover_leaves_a_hung_or_stopped_agent_its_volume`.
