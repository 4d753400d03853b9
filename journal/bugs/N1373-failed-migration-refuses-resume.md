# N1373: After a failed migration, a hibernated Proxmox VM was told to discard its memory

**Found by:** An independent tester (a model).

**Symptom:** Without a deactivation after the hibernation, the resume was refused on another node or after an orderly reboot.

**Cause:** The destination replaced the id in the label `proxmox-attachment`, and only that deactivation restored it.

**Fix:** The destination stores its own id and the source's, and either may be restorable. A write or a loss on the destination makes the source's unrestorable. The repair in the deactivation is deleted.

**Cost:** One `volume status` for each disk of a migration.

**Test:** `test_hibernated_vm_resumes_after_a_failed_migration_without_a_deactivation` in `tests/regression/test_proxmox_lifecycle.py`.
