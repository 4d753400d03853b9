# N1371: An activation on the source gave the volume to a dead destination

**Found by:** An independent tester (a model).

**Symptom:** The destination's agent died during a migration. After the VM's next stop, it could start on no node without `--force`.

**Cause:** The fix of N1180 completed each pending migration whose source had no client, also if the destination did not answer.

**Fix:** The source probes the destination first. Without an answer, it reuses its own attachment and leaves the migration pending.

**Cost:** Such an activation waits for the probe. N1180 can recur if a VM migrates back while the agent on its current node does not answer.
A `volume deactivate` on the source still completes the handover to a dead destination, as in 0.2.0.

**Test:** `test_vm_restarts_on_the_source_after_the_destination_has_died` in `tests/regression/test_proxmox_lifecycle.py`.
