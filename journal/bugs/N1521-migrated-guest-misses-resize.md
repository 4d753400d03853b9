# N1521: A paused vhost-user-blk guest misses a resize if it migrates before it resumes (open with QEMU 7.2)

**Found by:** An independent tester (a model).

**Symptom:** A guest was paused, its volume resized, and the guest migrated and resumed. It kept its old size until the next resize or reboot. QEMU 10 is not affected.

**Cause:** That of [N113](N113-resize-of-saved-guest.md). The destination provokes an interrupt by reporting a former size first, but an incoming attachment knows only the current one.

**Attempt:** None was built. The destination needs the size that the source's QEMU last read, which takes a new field in the migration protocol. A smaller, invented size could reach the guest.

**Test:** `test_migrated_guest_sees_a_resize_during_its_pause` in `tests/regression/test_vhost_user_paused_guest.py` is expected to fail with QEMU 7.2.
