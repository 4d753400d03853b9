# N1158: A Proxmox rollback stopped after some of the disks

**Found by:** An independent tester (a model).

**Symptom:** After an offline migration, the first disk was rolled back and the next failed with "is attached to agent". A conversion to a template also failed halfway.

**Cause:** Proxmox leaves the disks of a stopped VM active. The plugin ended only the attachment of its own node, and had no `volume_rollback_is_possible`.

**Fix:** That method, which Proxmox calls for all disks before the first change, checks the snapshot and ends the attachments of other nodes. It fails if one has a client or another guest, or its agent
does not answer. Rollbacks, templates and renames end them too.

**Cost:** Two more commands for each disk. An outage between two disks still interrupts a rollback, which keeps the VM's lock, as with any storage.

**Test:** `test_disks_that_are_active_on_another_node_are_rolled_back_and_renamed` in `tests/regression/test_proxmox_lifecycle.py`.
