# K69: The migration test passed without dirty logging

**Found by:** Already recorded by the developers (models).

**Symptom:** With a proxy that discarded the agent's log, the vhost-user-blk guest still verified its blocks after a migration.

**Cause:** Its job read into new pages, which the guest's kernel had just cleared, so QEMU copied them anyway.

**Fix:** A new test reads into a buffer that the processor never writes to, after QEMU has copied it. The test holds the migration stream
meanwhile, so the order does not depend on timing.

**Cost:** None.

**Test:** `tests/regression/test_vhost_user_live_save.py`.
