# N1203: A VM could not restart after the source of its migration had died

**Found by:** An independent tester (a model).

**Symptom:** On the destination the activation returned the incoming attachment, whose reads waited for the dead source. Any other node refused it.

**Cause:** `volume activate` never asked whether the source of a pending migration answers.

**Fix:** If it does not, the activation cancels the incoming attachment unless that has a client, and then attempts the takeover.

**Cost:** An activation that is repeated before the destination's QEMU has connected fails the migration if the source does not answer for 3 s.

**Test:** `test_vm_restarts_after_the_source_of_its_migration_has_died` in `tests/regression/test_proxmox_lifecycle.py`.
