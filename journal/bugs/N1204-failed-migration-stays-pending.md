# N1204: A failed Proxmox migration stayed pending

**Found by:** An independent tester (a model).

**Symptom:** The incoming attachment outlived its QEMU, which blocked resizes, further migrations and HA restarts.

**Cause:** Proxmox deactivates once, right after it has sent SIGTERM to the destination's QEMU. The agent waits only 300 ms for a client.

**Fix:** The plugin repeats the deactivation for 30 s while it has a client or a daemon does not answer. A later migration or restart ends an incoming attachment that remains ([N1203](N1203-restart-after-interrupted-migration.md)).

**Cost:** The deactivation of a disk that stays in use fails after 30 s instead of at once.

**Test:** `test_failed_migration_ends_when_its_qemu_has_exited` in `tests/regression/test_proxmox_lifecycle.py`.
