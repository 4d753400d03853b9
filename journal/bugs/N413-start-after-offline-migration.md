# N413: A refused start after an offline migration took the volume from the running guest

**Found by:** An independent tester (a model), clients part.

**Symptom:** After `virsh migrate --offline --persistent` of a running domain, `virsh start` on the destination failed within the next 60 s, but its guest had already written. That overwrote a saved sector, and the source's guest lost its disk.

**Cause:** libvirt calls the `migrate` hook for an offline migration too, and stores the XML that it returns. The `prepare` hook took any XML with the incoming attachment's id for the migration. Only the `started` hook refused, and libvirt calls it after it has resumed the guest, except in a migration. The other checks of that hook apply only to migrations.

**Fix:** Each call of the `migrate` hook puts a new token into the XML. `prepare` uses an incoming attachment only for the same domain UUID, with the latest token, if no stored definition has that token. It refuses if it cannot read the definitions. Any other start cancels the attachment and attaches normally, or is refused if its disk names the incoming socket. The background process also cancels as soon as libvirt shows the token while the attachment is unprepared.

That left a race: libvirt tells no hook the kind of a start before QEMU runs, so if the definition could not be stored, a start could precede the cancellation.
The hook now opens a provisional attachment, and confirms it in the `started` hook of a live migration. Until then neither a write nor a detach of the source passes the volume on.
Both agents check, because either may be of an earlier release. The mark is a top-level field of the record, since such a release drops nested ones. The tokens remain, because they refuse most starts before QEMU runs.

**Cost:** The destination of a migration reads all stored definitions once per volume, and runs `virsh dumpxml` every 0.1 s until `prepare`. One such call can hold a worker thread of libvirtd while QEMU starts.

A migration takes one more etcd transaction per volume, before memory is copied.

**Test:** `regression/test_libvirt_incoming.py`, above all `test_start_without_a_stored_definition_cannot_take_the_volume`, whose boot sector writes; `GuestGuardsTest` in the simulator; `spec/guest_migration.pml`.
