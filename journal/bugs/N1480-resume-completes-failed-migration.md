# N1480: Resuming a hibernated Proxmox VM gave its disk to a dead destination

**Found by:** an independent tester (a model), who tried to break the fix of N1371.

**How it showed:** A migration's destination died, and the VM continued on its source. After a later hibernation, the resume failed, and the VM's memory had to be discarded.

**Cause:** The plugin's check of a hibernated disk detaches it, which completes a pending migration. Only the deactivation cancelled a failed migration first.

**Fix:** Both call `cancel_failed_migration`.

**Cost:** None.

**Test:** `test_hibernated_vm_resumes_after_a_migration_to_a_dead_destination`.

**Leads, from reading:** A clean reboot of the source, and an activation on a third node, can also pass the volume to a dead destination.
