# N419: The libvirt hook ignored a hot-plugged NBD volume with `<readonly/>` (partly fixed)

**Found by:** A lead of an independent tester (a model), clients part.

**Symptom:** Saved memory was restored although another client had written to that volume since. A live migration failed, because the destination's QEMU used the source's socket.

**Cause:** The export name of a snapshot cannot be told from that of a volume, so the hook took every read-only disk for a snapshot.

**Fix:** The `restore` hook looks up the attachment id of such a disk in `volume list`, as it does for a vhost-user-blk disk without an alias. A snapshot's id is not in that list.

**Still open:** The live migration fails. The same lookup in all hooks made it work, but they assume that an attachment has one domain. That caused [N460](N460-readonly-stop-cancels-migration.md), [N461](N461-shared-readonly-volume.md) and [N463](N463-snapshot-start-needs-etcd.md), and was undone. A fix must keep a reader's migration from moving an attachment that other domains use on the source, which the destination's hook cannot see.

**Cost:** The restore of a domain with a snapshot's NBD export runs `volume list`, so it needs etcd.

**Test:** `regression/test_libvirt_incoming.py::test_restore_is_refused_after_a_write_to_a_hot_plugged_readonly_volume`. `test_hot_plugged_readonly_volume_migrates` is expected to fail.
