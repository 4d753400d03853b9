# N250: A paused guest was lost in a migration with outdated pages

**Found by:** An independent tester (a model), clients part, as a lead about migrations that end paused. A developer (a model) found this case.

**Symptom:** A vhost-user-blk guest was paused with a request waiting. Its agent returned during the migration, completed the request, and ended again.
The migration succeeded, and the first `virsh resume` destroyed the only copy of the guest for its outdated pages ([N3](N3-lost-dirty-log.md)).

**Cause:** The service aborts a migration that ends paused while a disk is disconnected, and recognized one by its flag. For a guest that is already
paused, libvirt adds that flag after the source has recorded its job. QEMU 7.2 starts a device when it reconnects, also for a paused guest.

**Fix:** The service also aborts the migration of a guest that is paused for any reason other than the migration itself.

**Cost:** The migration of a paused vhost-user-blk guest fails, and must be repeated, if its agent restarts meanwhile. The service cannot tell whether
a request has completed, so safety takes precedence over continuing. It still polls, with the window that N3 describes.

**Test:** `test_paused_guest_survives_a_migration_during_which_its_agent_returns_and_ends` in `tests/regression/test_libvirt_service.py`.
