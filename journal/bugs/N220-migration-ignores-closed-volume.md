# N220: A migration released a write that depended on the flush of a closed volume

**Found by** an independent tester (a model), clients part.

**How it showed.** A guest flushed `log` while its disks stalled, unplugged it, migrated, and wrote to `data`. After a failure of the source's host, only that write was left.

**Cause.** The destination learns of early flushes only through the volumes that it opens.

**Fix.** The source refuses the handover, and a detach that would pass the volume on, while one of its clients or the last that has left has early flushes of a closed or lost volume.

The first version had two regressions, which an independent tester (a model) found. The marker of a closed client stayed while another client kept flushing that volume; it is
now removed once that client's last epoch is saved. And the detach failed after 2 s with advice for a dead agent; it now waits for 30 s.

**Cost.** The destination's writes wait meanwhile.

**Test.** `CrossVolumeTest.MigratedClientWaitsForEarlyFlushesOfAVolumeThatItHasClosed`, `CrossVolumeTest.DetachOfTheSourceWaitsForEarlyFlushesOfItsLastClient`, and
`tests/regression/test_lost_flush_order.py::test_migration_does_not_release_a_write_that_follows_a_lost_flush`.

A further tester (a model) showed that the release of closed clients at the end of a migration also dropped the marker of a client that had flushed: a forced attach
cancels the migration before it ends the source. Such a client now keeps its marker.

## A flush that is lost

**Cause.** The exit of the source's process, which ends every migration, removed the evidence of the loss. So did a restart of the source's agent after that exit, and
`detach --attachment` of a destination whose source was dead.

**Fix.** The source keeps a `lost_flush` marker for its last client until the next one connects. It refuses the handover, and its detach cancels the incoming attachment. So the
volume becomes free, and the guest cannot write to it. That needs certain evidence, by which the source too would have blocked this client's writes for good; a listing that fails only delays the detach.
Passing the marker to the destination would have kept the guest's reads, but needs a new field in etcd, which a destination of an earlier release ignores.

A cancelled destination keeps its markers until the source confirms its writes, as in [N318](N318-ended-migration-blocks-writes.md). The detach waits up to 2 s for that.

**Cost.** Such a guest gets I/O errors on its destination, for reads too. `volume detach --force` of the source still passes the volume on.
A cancellation takes 200 ms longer if a client has flushed on the destination.

**Test.** `test_exit_of_the_source_does_not_release_a_write_that_follows_a_lost_flush`, `test_end_of_a_migration_keeps_the_lost_flush_of_a_closed_client`,
`CrossVolumeTest.LostFlushOfTheLastClientCancelsItsMigrationAfterAnAgentRestart` and `CrossVolumeTest.ClientOfACancelledMigrationWritesAtOnceIfTheSourceIsHealthy`.
