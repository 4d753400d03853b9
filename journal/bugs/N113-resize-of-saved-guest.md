# N113: A saved vhost-user-blk guest misses a resize (fixed with QEMU 10)

**Found by:** An independent tester (a model), clients part.

**Symptom:** A guest that was saved, and restored after a resize, kept the old size.

**Cause:** The new QEMU reads the new size at its start, and QEMU 7.2 interrupts the guest only if the size differs from the one that it has
read.

**Fix:** When a new QEMU process continues rings that are in use, the agent sends a configuration change. QEMU 10.0 passes each one on to the guest.
QEMU 7.2 still does not. There the agent could force the interrupt only by reporting a wrong size for a moment. Another resize or a reboot shows the size.

**Cost:** One message and one interrupt for each disk after a migration or restore.

**Test:** `test_restored_guest_sees_a_resize_during_its_save` in `tests/regression/test_vhost_user_paused_guest.py` is enforced with QEMU 10, where it fails without the fix, and expected to fail with 7.2.
