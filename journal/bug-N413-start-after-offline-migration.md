# N413: A refused start after an offline migration took the volume from the running guest (partly fixed)

**Found by:** An independent tester (a model), clients part.

**Symptom:** After `virsh migrate --offline --persistent` of a running domain, `virsh start` on the destination failed within the next 60 s, but its guest had already written. That overwrote a saved sector, and the source's guest lost its disk.

**Cause:** libvirt calls the `migrate` hook for an offline migration too, and stores the XML that it returns. The `prepare` hook took any XML with the incoming attachment's id for the migration. Only the `started` hook refused, and libvirt calls it after it has resumed the guest, except in a migration. The other checks of that hook apply only to migrations.

**Fix:** Each call of the `migrate` hook puts a new token into the XML. `prepare` uses an incoming attachment only for the same domain UUID, with the latest token, if no stored definition has that token. It refuses if it cannot read the definitions. Any other start cancels the attachment and attaches normally, or is refused if its disk names the incoming socket. The background process also cancels as soon as libvirt shows the token while the attachment is unprepared.

**Still open:** libvirt tells no hook the kind of a start before QEMU runs. If the definition could not be stored, or was dumped and removed, only the background process protects the volume, and a start can precede it. A full fix needs an agent that withholds the handover until the `started` hook confirms a migration, which changes its protocol and was not tried.

**Cost:** The destination of a migration reads all stored definitions once per volume, and runs `virsh dumpxml` every 0.1 s until `prepare`. One such call can hold a worker thread of libvirtd while QEMU starts.

**Test:** `regression/test_libvirt_incoming.py`. `test_start_without_a_stored_definition_is_refused_before_the_cancellation` is expected to fail.
