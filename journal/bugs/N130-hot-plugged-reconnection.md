# N130: A hot-plugged vhost-user-blk disk did not reconnect

**Found by:** An independent tester (a model), review part.

**Symptom:** Under libvirt 9.0, a hot-plugged vhost-user-blk disk never answered again after one agent restart.

**Cause:** libvirt sends `chardev-add` with `"reconnect":0`, whatever the XML says.

**Fix:** QEMU refuses `chardev-change` for this device, but `add_client` gives it a connection. `firn-libvirt-resume` does that for a disk
whose socket has had a listener and no connection at two checks 2 s apart.

A connection that the service opens itself would not do: the agent identifies a client by the process that connected, to reserve its slot
and to order its writes across volumes. So QEMU connects a temporary character device, and the service duplicates that descriptor with
`pidfd_getfd`. Saving and restoring the guest would have stopped it for as long as its memory takes to write.

**Cost:** Such a disk waits 2 to 4 s after the agent's return. libvirt marks the domain as tainted by a custom monitor command.

**Test:** `test_hot_plugged_vhost_user_disk_reconnects_after_an_agent_restart` in `tests/regression/test_libvirt_hook.py`.
