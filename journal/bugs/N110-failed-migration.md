# N110: A failed migration stayed pending, and the next stop moved the volume

**Found by:** An independent tester (a model), clients part.

**Symptom:** The destination's host or agent was down when a migration failed. A later save on the source passed the volume to that agent,
and its image was refused for good.

**Cause:** Nothing repeated the destination's failed detach, and any detach of the source completes a pending migration.

**Fix:** The fixes of [N82](N82-offline-migration.md) and [N112](N112-stale-owner.md): the source's `stopped` hook cancels the
incoming attachment, also without its agent, and the destination repeats its detach.

**Cost:** After the loss of the destination's host, the migration stays pending until the guest stops or the operator cancels it.

**Test:** `test_save_after_a_failed_migration_detaches_the_volume` in `tests/regression/test_libvirt_hook.py`.
