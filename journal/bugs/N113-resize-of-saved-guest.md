# N113: A saved vhost-user-blk guest misses a resize (partly fixed with QEMU 7.2)

**Found by:** An independent tester (a model), clients part.

**Symptom:** A guest that was saved, and restored after a resize, kept the old size.

**Cause:** The new QEMU reads the new size at its start, and QEMU 7.2 interrupts the guest only if the size differs from the one that it has
read.

**Fix:** When a new QEMU process continues rings that are in use, the agent sends a configuration change. QEMU 10.0 passes each one on to the guest.
For QEMU 7.2, the agent answers the first read after it with the former size, and then announces the current one. The former size is the largest that an earlier connection has read, or that the
recovered root has. A guest sees only committed sizes, so that is never below the size that it knows. Without a resize both are equal, and nothing happens.

| Alternative | Why not |
|---|---|
| Report an invented size for a moment | A guest could read it, at every migration and restore |
| Report a size that differs by one sector, and correct it while the agent still blocks the start | QEMU reads the back end's messages in its main loop, which is the blocked thread. The guest would run first |
| Refuse a resize while an image is restorable | Firn does not know whether an image exists, and QEMU 10 needs no refusal |

**Still open:** If another attachment or connection has seen the new size between the resize and the restore, the former size is forgotten, and QEMU 7.2 keeps the old one until the next resize or reboot.
Storing it with the ended attachment would change the volume's record. The same holds with `--max-connections` above 1.

**Cost:** One message and one interrupt for each disk after a migration or restore, and two after a resize.

**Test:** `test_restored_guest_sees_a_resize_during_its_save` in `tests/regression/test_vhost_user_paused_guest.py`. Its last case is expected to fail with QEMU 7.2.
