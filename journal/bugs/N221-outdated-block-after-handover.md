# N221: A migration failed for outdated pages after another disk had moved

**Later:** [the holder](../kept-connections.md) keeps the connection, so what follows applies only to one that it has not kept. No page is then outdated.

**Found by** an independent tester (a model), clients part.

**How it showed.** A guest with two vhost-user-blk disks migrated while only the second was disconnected from its agent. The destination repeated a pending write of the first, which
took that volume, and was then blocked at the second. The guest resumed on its source without its first disk.

**Cause.** Each device checked only its own log tag, and served before QEMU had started the others.

**Fix.** A device whose rings a new front end continues waits until that process has started its other devices, and stays stopped if one of them has outdated pages.

**Cost.** The first requests after a migration or restore wait for the last device, or for 2 s if a disk has no driver. A device that starts later than that is not covered.

**Test.** `tests/regression/test_vhost_user_memory.py::test_migrated_guest_writes_to_no_device_if_a_later_one_has_outdated_pages`.
