# N82: A save after an offline migration moved the volume

**Found by:** An independent tester (a model), migration part.

**Symptom:** After `virsh migrate --offline`, a save within 60 s passed the volume to the other host, and its image was refused for good.

**Cause:** libvirt does not tell the destination's hook that a migration is offline, so that opened an incoming attachment. Any detach of
the source completes a migration.

**Fix:** The `stopped` hook still sees why the domain has stopped. After a save, or if the guest was running without a migration, it cancels
incoming attachments. A guest that is destroyed while paused keeps the old behaviour, because it may have migrated.

**Cost:** One `volume status` per disk and stop.

**Test:** `test_save_after_an_offline_migration_detaches_the_volume` in `tests/regression/test_libvirt_hook.py`.
