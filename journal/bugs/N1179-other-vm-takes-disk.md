# N1179: A start of another Proxmox VM took the disk of a running VM

**Found by:** An independent tester (a model).

**Symptom:** VM 200 on a second node named a disk of VM 100. Its first write took the volume, and VM 100 got `ESHUTDOWN`.

**Cause:** The plugin derives the guest id from the disk's name, so every activation beside a client looked like a migration.

**Fix:** `volume activate --no-migration` fails in that case. The plugin omits it only if the disk's VM has `lock: migrate`, and `PVE_MIGRATED_FROM` shows that this process starts a migration's destination.
Either condition alone admits VM 200: during a migration of VM 100, or during its own.

**Cost:** A VM cannot migrate live with a disk that is named after another VM.

**Test:** `test_other_vm_does_not_take_the_disk_of_a_running_vm` in `tests/regression/test_proxmox_lifecycle.py`.
