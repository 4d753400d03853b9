# N419: The libvirt hook ignored a hot-plugged NBD volume with `<readonly/>`

**Found by:** A lead of an independent tester (a model), clients part.

**Symptom:** Saved memory was restored although another client had written to that volume since. A live migration failed, because the destination's QEMU used the source's socket.

**Cause:** The export name of a snapshot cannot be told from that of a volume, so the hook took every read-only disk for a snapshot.

**Fix:** The hook looks up the attachment id of such a disk in `volume list`, as it does for a vhost-user-blk disk without an alias. A snapshot's id is not in that list.

**Cost:** The hooks of a domain with a snapshot's NBD export run `volume list`, so its start needs etcd. A domain cannot start with the socket of a volume that another domain uses, now also if either has `<readonly/>`.

**Test:** `regression/test_libvirt_incoming.py::test_hot_plugged_readonly_volume_migrates` and `test_restore_is_refused_after_a_write_to_a_hot_plugged_readonly_volume`.
