# N1371: An activation on the source gave the volume to a dead destination

**Found by:** An independent tester (a model).

**Symptom:** The destination's agent died during a migration. After the VM's next stop, it could start on no node without `--force`.

**Cause:** The fix of N1180 completed each pending migration whose source had no client, also if the destination did not answer.

**Fix:** The source probes the destination first. Without an answer, it reuses its own attachment and leaves the migration pending.

`volume deactivate` on the source probes too, and fails without an answer: it cannot tell a failed migration from a completed one whose agent is restarting.
The Proxmox plugin can. If the VM is on this node without the lock `migrate`, its deactivation first cancels the migration.

**Cost:** Both commands wait for the probe, and the plugin reads one more status. N1180 can recur if a VM migrates back while the agent on its current node does not answer.

**Test:** `test_vm_restarts_on_the_source_after_the_destination_has_died` and `test_deactivation_gives_no_volume_to_a_dead_destination` in `tests/regression/test_proxmox_lifecycle.py`.
