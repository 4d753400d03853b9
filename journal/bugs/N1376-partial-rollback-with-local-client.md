# N1376: A Proxmox rollback stopped halfway at a disk with a local client

**Found by:** An independent tester (a model).

**Symptom:** Another VM on the same node had the second disk open. The first disk was rolled back, and the second was refused.

**Cause:** `volume_rollback_is_possible` skipped the local attachment, because Proxmox calls it while the VM may still run.

**Fix:** If the disk's VM or container is not running, the check deactivates the disk, which fails while it has a client.

**Cost:** One `volume deactivate` for each disk.

**Test:** `test_rollback_is_refused_while_a_disk_of_a_stopped_vm_has_a_local_client` in `tests/regression/test_proxmox_lifecycle.py`, and its counterpart for a container.
