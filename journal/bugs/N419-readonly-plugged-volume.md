# N419: The libvirt hook ignored a hot-plugged NBD volume with `<readonly/>` (partly fixed)

**Found by:** A lead of an independent tester (a model), clients part.

**Symptom:** Saved memory was restored although another client had written to that volume since. A live migration failed, because the destination's QEMU used the source's socket.

**Cause:** The export name of a snapshot cannot be told from that of a volume, so the hook took every read-only disk for a snapshot.

**Fix:** The `restore` hook looks up the attachment id of such a disk in `volume list`, as it does for a vhost-user-blk disk without an alias. A snapshot's id is not in that list.

The same lookup in all hooks made the migration work, but they assume that an attachment has one domain. That caused [N460](N460-readonly-stop-cancels-migration.md), [N461](N461-shared-readonly-volume.md) and [N463](N463-snapshot-start-needs-etcd.md), and was undone.

Now the `migrate` hook moves such a disk if its attachment has `max_connections` 1, which proves that no other domain is connected. The metadata that it returns names the new attachment, so the destination's other hooks treat the disk as the domain's own without a lookup.
A reader never takes its volume with a write, so the source's `stopped` hook queues the handover.

**Still open:** A shared attachment or a snapshot's export does not move, and the migration fails.

**Cost:** The restore and the migration of a domain with a read-only NBD disk run `volume list`, so they need etcd.

**Test:** In `regression/test_libvirt_incoming.py`: `test_restore_is_refused_after_a_write_to_a_hot_plugged_readonly_volume`, `test_hot_plugged_readonly_volume_migrates` and its variant that migrates back, and `test_migration_of_a_reader_leaves_a_shared_attachment_with_its_writer`.
