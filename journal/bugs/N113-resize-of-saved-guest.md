# N113: A saved vhost-user-blk guest misses a resize (open)

**Found by:** An independent tester (a model), clients part.

**Symptom:** A guest that was saved, and restored after a resize, kept the old size.

**Cause:** The new QEMU reads the new size at its start, and QEMU 7.2 interrupts the guest only if the size differs from the one that it has
read.

**Fix:** None. The agent could force the interrupt only by reporting a wrong size for a moment, and it does not know which size the guest
has seen. Another resize or a reboot shows the size.

**Cost:** None.

**Test:** `test_restored_guest_sees_a_resize_during_its_save` in `tests/regression/test_vhost_user_paused_guest.py` is expected to fail.
