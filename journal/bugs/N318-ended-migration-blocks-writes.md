# N318: The end of a migration blocked writes to another volume

**Found by:** Two independent testers (models): of the clients part, and of the fix of N220.

**Symptom:** A process had opened the destination of a migration, which a forced detach or a forced attach then ended. Its next write to another volume
waited indefinitely, although the source had saved everything.

**Cause:** A destination's client counts as having seen the source's flushes. The marker of that stayed as evidence of a loss.

**Fix:** For a minute after the end, the destination asks the source to save its writes. It removes the markers once the source has done so, or has ended cleanly.
A forced attach on the destination's own agent removes them at once if the source has ended cleanly.

**Cost:** Such a write waits for at least 200 ms.

**Still open:** If both agents share a host, and the process connects to the source while the migration is pending, the source takes the
destination for an earlier, lost attachment. Its other connections then wait until it closes them. Only etcd could tell the two apart, and accepting a connection
must not need etcd. A file that names the destination's source would tell them apart, but no connection could then end the wait if the destination's agent never returns.

**Test:** `test_end_of_a_migration_with_a_healthy_source_blocks_no_write`. Its case `return_to_source` is expected to fail.
`CrossVolumeTest.ForcedAttachOnTheDestinationBlocksWritesOnlyAfterALoss` covers the destination's own agent.

## Final fix

The [redesign](../guest-order.md) replaced the markers and their tests. The source is sealed when the process opens its second volume, so a process that has closed the destination owes nothing.

**Test:** `test_end_of_a_migration_with_a_healthy_source_blocks_no_write[return_to_source]`.
