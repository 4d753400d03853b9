# N12: A second domain took a hot-plugged volume

**Found by:** An independent tester (a model), leads part.

**Symptom:** `virsh start` of a second domain adopted the attachment of a vhost-user-blk volume that was hot-plugged into a running one.
After an agent restart the second guest won the connection and overwrote the volume.

**Cause:** A repeated attach returns the existing attachment, and the hook knew only the volumes that it had attached itself.

**Fix:** The hook reads the actual disks of all active domains from libvirt's status files, and refuses a socket that another domain has, or
that has a client.

The `release` hook of such a refused start leaves the other domain's pending migration alone.

**Cost:** One more `volume status` per disk and start. A QEMU outside libvirt is seen only while it is connected.

**Test:** `test_start_refuses_a_volume_that_another_domain_has_hot_plugged` in `tests/regression/test_libvirt_hook.py`.
