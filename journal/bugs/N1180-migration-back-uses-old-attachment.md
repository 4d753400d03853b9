# N1180: A Proxmox VM lost its disk when it migrated back

**Found by:** An independent tester (a model).

**Symptom:** The source's deactivation had failed, and the disk stayed unwritten. On the way back the guest got its old attachment, which its next write on the other node ended.

**Cause:** `volume activate` reused an attachment that was the source of a pending migration.

**Fix:** It first completes a pending migration whose source has no client, and then migrates from the new owner. It fails if its own agent cannot tell.
Cancelling that migration instead would endanger a guest that runs on its destination.

**Cost:** The owner's status is requested for up to 3 s, because it gives none while it takes over.

**Test:** `test_vm_migrates_back_after_a_failed_deactivation` in `tests/regression/test_proxmox_lifecycle.py`.
