# N300: A save and restore broke the order of two volumes

**Found by:** An independent tester (a model), clients part.

**Symptom:** The disks of a hot-plugged `fast` volume stalled. The guest flushed a record there, was saved and restored, and wrote to another volume. After a host failure only the later write existed.

**Cause:** A hot-plugged volume stays attached through a save, so nothing saved its writes. The agent relates volumes by process, and the new QEMU had flushed nothing.

**Fix:** The `prepare` hook, which every start and restore passes, syncs each live attachment that a disk names directly, and refuses the start if that fails. The `release` hook syncs it too.

**Cost:** With stalled disks or a stopped agent, a stop and a start each wait up to 30 s per hot-plugged volume. If the sync at a stop times out and the operator hot-plugs that attachment into another QEMU, no hook runs, and K13 applies.

**Test:** `test_restore_is_refused_until_a_hot_plugged_volume_has_saved_its_writes` in `tests/regression/test_libvirt_hot_plug.py`.

## A volume that was unplugged before the save

**Found by:** An independent tester (a model), review of that fix.

**Cause:** The hook knows only the disks in the XML, and the agent made the other attachment restorable whatever its client had flushed elsewhere.

**Fix:** An attachment remembers its last client, also across an agent restart, and reports the state of its flushes as `closed_volume_flushes`. A detach waits 2 s for them, and
records the attachment as restorable only if they are saved. So that a stall costs no saved guest, the hook does not detach after a save until then, and refuses the restore meanwhile.
It checks a hot-plugged volume, which stays attached, at the restore. An agent that stops does not record an attachment with lost flushes as stopped, because a reboot would make it restorable.

Refusing the detach itself was rejected: one stalled volume would keep every other volume of an ended client attached.

**Cost:** During such a stall, a save takes 5 s longer, its volumes stay attached, and a detach takes 2 s longer. After a lost flush and a reboot, the client's other attachments
appear as lost although they saved everything. A save runs one more `volume status` per volume.

**Test:** `test_restore_is_refused_unless_the_flushes_of_closed_volumes_are_saved` (the hook, with a substituted status), `test_guest_with_an_unsaved_flush_of_a_closed_volume_is_not_restorable`, and the `CrossVolumeTest` scenarios about restores.

## A volume that was unplugged while its agent was down

**Found by:** The developer of that fix (a model).

**Cause:** Such a volume keeps its `connection` marker, so neither a detach nor a handover took it for closed. Nor does its agent learn of the close after a restart, because
QEMU reconnects only at its next request. A stalled agent, `detach --force` of a stalled volume and [N382](N382-disconnect-behind-waiting-flush.md) leave the same marker.

**Fix:** Nothing can tell from outside whether that volume is open, so the decision no longer asks. Whenever a guest may continue in another process, the attachment adds a `barrier` marker,
and counts the early flushes of all other volumes as unsaved until their markers are gone. That happens when the client leaves, at a handover, and,
for a client that has not reconnected, at the resume and at a `sync`, which the hook runs on a hot-plugged volume after a save.
An agent that stops leaves a barrier for every connected client, because it cannot see later flushes on another agent, and a reboot makes its attachments restorable.

Merely counting those volumes as closed would hold a healthy guest back for as long as its process, or one with the same id, keeps flushing. So the other volumes treat a barrier like a `writer` marker,
and release their markers at the next poll. It is a separate kind, because a restarted agent takes a `writer` marker for a connection.
An attachment that has handed its volume over adds none, because nothing would remove it.

**Cost:** A barrier affects only a client that writes to one volume, and has another open that it has not written. Its flushes wait for durability for about 200 ms, or until
the stopped agent has resumed the other volume. A handover takes up to 100 ms longer than saving those flushes does. If they cannot be saved, the handover waits, as the destination's write would have; a detach leaves the attachment
not restorable; and a stop takes 8 s longer, after which a reboot shows the unwritten volume as lost. Earlier releases ignore the marker.

**Test:** `test_guest_that_has_closed_the_volume_of_a_dead_agent_is_not_restorable` and `test_flush_is_not_early_while_the_agent_of_another_volume_is_stopped`. In `CrossVolumeTest`: `MigrationWaitsForAVolumeThatWasClosedDuringAnAgentRestart`, `VolumeThatWasClosedDuringAnAgentRestartCountsAsUnsaved`,
`SyncFindsTheUnsavedFlushOfAClientThatHasNotReconnected` and `RebootThatLosesTheFlushOfAConnectedClientPreventsARestore`. The `ContinuousFlushes` scenarios, `DisconnectionAfterTheHandoverLeavesNoBarrier` and
`RebootThatSavesTheFlushOfAConnectedClientPreventsNoRestore` cover healthy guests.

## Final fix

The [redesign](../guest-order.md) replaced the markers and their tests. A new process waits in its handshake for the flushes of the attachment's earlier clients, so the order no longer depends on the hook.

**Test:** `test_new_process_waits_for_the_unsaved_flushes_of_the_previous_one`.
