# N2: a migration's destination confirmed a flush that saved nothing

**Found by** an independent tester (a model), migration part.

**How it showed.** A vhost-user-blk guest wrote a block while its hypervisor was cut off from the disks, and was migrated. Its
`fsync` returned at once on the destination, in `durable` mode, and the block was gone after the source's host failed. In `fast` mode a
later write to a second volume survived without that block.

**Cause.** An incoming attachment answered flushes itself, because it had acknowledged no write. But its guest has seen the
source's writes. The order of two volumes waited only for the source's closed epochs, and such a flush closed none.

**Fix.** The destination forwards the flush (`ForwardFlush`). The source decides by its own flush mode, because the
destination's copy of the record may be old, and waits until all its acknowledged writes are saved. The destination demands that
wait in either mode when its client writes to another volume, and the release of its `EarlyFlush` marker uses the same request. The
volume stays with the source, so a migration can still be cancelled. A source of an earlier release gets a `SyncVolume` instead.

**Cost.** Until the guest's first write, a flush on the destination takes one round trip to the source's agent, and waits while that
agent is down, as reads do. With a source of an earlier release it always waits for the disks, and closes an epoch there.

**Tests.** `tests/regression/test_migration_flush.py`, and `CrossVolumeTest.MigratedClientWaitsForWritesThatItFlushedOnTheDestination`.
