# N471: A cancelled migration paused its source until etcd returned

**Found by:** An independent tester (a model), review of the fixes of N430 to N435.

**Symptom:** The handover of `data` waited for an unsaved flush of `log`. The migration was cancelled, etcd stopped answering, and `log` saved its flush. Writes on the source of `data` then waited until etcd returned.

**Cause:** A regression of the fix of [N430](N430-handover-outlasts-barrier.md). The source read the volume's record only before that wait of up to 2 s. Afterwards it paused the volume, and could not learn the outcome of the transfer.

**Fix:** The source reads the record again after the wait, and pauses only if the migration is still pending. It extends its barriers during that read, so that they outlast a slow etcd.

**Cost:** One more read from etcd for a handover that has waited. Flushes of the client's other volumes wait for durability until that read ends.

**Test:** `CrossVolumeTest.SourceServesWithoutMetadataAfterACancellationDuringTheBarrier`, and the test of N430 for the extension.
