# N220: A migration released a write that depended on the flush of a closed volume (partly fixed)

**Found by** an independent tester (a model), clients part.

**How it showed.** A guest flushed `log` while its disks stalled, unplugged it, migrated, and wrote to `data`. After a failure of the source's host, only that write was left.

**Cause.** The destination learns of early flushes only through the volumes that it opens.

**Fix.** The source refuses the handover, and a detach that would pass the volume on, while one of its clients or the last that has left has early flushes of a closed or lost volume.

The first version had two regressions, which an independent tester (a model) found. The marker of a closed client stayed while another client kept flushing that volume; it is
now removed once that client's last epoch is saved. And the detach failed after 2 s with advice for a dead agent; it now waits for 30 s.

**Still open.** If the flush is lost, the exit of the source's process removes the evidence, and every completed migration ends that process. Keeping the evidence would
hold the volume on its source for good; a fix must pass it to the destination. `test_exit_of_the_source_does_not_release_a_write_that_follows_a_lost_flush` is expected to fail.

**Cost.** The destination's writes wait meanwhile. If the flushes are lost, they wait until the source's process closes the volume, which counts as the client's disconnection.
If that process closed it before the loss, they wait until `volume detach --force` of the source. A restart of the source's agent forgets a client that has left.

**Test.** `CrossVolumeTest.MigratedClientWaitsForEarlyFlushesOfAVolumeThatItHasClosed`, `CrossVolumeTest.DetachOfTheSourceWaitsForEarlyFlushesOfItsLastClient`, and
`tests/regression/test_lost_flush_order.py::test_migration_does_not_release_a_write_that_follows_a_lost_flush`.

A further tester (a model) showed that the release of closed clients at the end of a migration also dropped the marker of a client that had flushed: a forced attach
cancels the migration before it ends the source. Such a client now keeps its marker. `detach --attachment` of the destination still drops it while the source is dead.
`test_end_of_a_migration_keeps_the_lost_flush_of_a_closed_client` tests both, the second as an expected failure.
