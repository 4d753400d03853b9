# N3: An agent restart during a migration left outdated pages in the guest (partly fixed)

**Later:** [the holder](../kept-connections.md) keeps the connection, so what follows applies only to one that it has not kept. The tag now also blocks every new QEMU, whatever its value. Enforced: the `kill-True` case of the live save, `test_guest_migrates_while_both_agents_restart`, and the test of the colliding tag.

**Found by:** An independent tester (a model), migration part.

**Symptom:** After one restart of the source's agent, a migrated or restored vhost-user-blk guest had the previous content of its read
buffers, and wrote that to its volume.

**Cause:** QEMU 7.2 marks a device as stopped when its connection closes, and then frees the dirty log without reading it. The next agent
process marked only the used rings again.

**Fix:** A connection whose device first starts with logging on marks all memory.

That cannot help if the migration completes before QEMU reconnects. QEMU still copies the used ring then, so the agent tags the ring before
its first logged completion, and removes the tag when QEMU stops the queue. The tag identifies the memory file and its address in QEMU. An
agent that finds another tag does not serve the device. The guest's other devices copy the tag within milliseconds. The first version had
neither the address nor that copy, and an independent tester (a model) got outdated pages past it with a named memory file and with an idle
second volume.

A guest whose devices were stopped still ran, and could write outdated pages to its other disks or send them to its clients. The agent now
offers the protocol's device status, for which QEMU waits after it has started the queues and before it runs the guest. With a foreign tag
the agent withholds that reply, and creates a file beside the socket. `firn-libvirt-resume` destroys that domain, so the migration fails and
libvirt resumes the source, whose memory is whole.

A destination that stays paused, as with `virsh migrate --suspend`, starts no device. That migration succeeded and ended its source, and
the guest was destroyed at its first resume. The source's service now aborts such a migration while a vhost-user-blk disk is disconnected.
libvirt calls no hook between the copy and the end of the source, so it polls. Refusing the flag would also refuse every paused guest.
It aborts a live snapshot in the same way, which with `--halt` ended the guest and left an image that could not be restored. `virsh save` pauses the guest first, and so needs no log.
With a compressed format, that abort can trigger a bug of libvirt ([N1475](N1475-aborted-compressed-snapshot.md)).

Holding each completion until QEMU has read its log entries would stall reads for a whole pass over the memory. Keeping the connection open
across a restart needs a second daemon that speaks the protocol.

**Cost:** A restart during a migration repeats the copy of the memory. A migration that completes while its source is disconnected must be
repeated, and such a save cannot be restored: its pages are not in the image. Each start of a device takes a few more round trips.

A record of the source's orderly stop in etcd would add almost nothing. The tag is that record, and travels with the memory. The destination's agent blocks a new QEMU for any tag, so a record could only help after that
QEMU has reconnected, and then for one tag in 16,383. It would make each migration and restore depend on etcd at its switchover, and would repair no image.

**Still open:** If the destination's agent and holder also end while they block QEMU, the guest runs until QEMU reconnects, and is then served in one of 16,383 cases, because the tag has 14 bits.
The service finds a live snapshot, or a migration that ends paused, within 1 s, and a
disconnection within 50 ms and one `virsh` call. A guest whose migration completes sooner is still lost.

The last case of `test_restored_guest_has_the_data_of_a_read_during_its_save` shows the lost save, and is expected to fail. No change of the agent can repair that image: QEMU has
discarded the log and ended before any Firn process runs again. It needs a third keeper of the connection, such as systemd's descriptor store, which is not built.

**Test:** `test_vhost_user_live_save.py`, `test_live_snapshot_with_a_disconnected_disk_does_not_end_its_guest` in `test_libvirt_slow_save.py`, and the first three tests of `tests/regression/test_vhost_user_memory.py`.
