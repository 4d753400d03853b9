# N364: A probe erased the last client's dependency on an unsaved flush

**Found by:** An independent tester (a model), review of the fixes of N220, N300 and N318.

**Symptom:** A guest flushed `log` while its disks stalled, unplugged it, and was saved or migrated. After `qemu-img info` on `data`, or a probe of `firn-libvirt-resume`,
the guest's next process could write to `data`. After a host failure only that write existed.

**Cause:** Every connection released the attachment's last client.

**Fix:** A client that depends on a closed volume stays until another one is permitted to write. A guest that boots anew may never write to the volume, so the start of a migration
also releases the earlier client, if another one is connected then.

**Cost:** Until a guest that has booted on the same attachment writes to it, its restore is refused as the earlier guest's would be. So is its migration, if the agent has seen
an earlier migration of that attachment: the destination's request has no id by which the source could tell them apart. A detach and attach before the boot avoids both.

**Test:** In `CrossVolumeTest`: `ProbeKeepsTheLostFlushOfTheLastClient`, `ProbeAfterAnAgentRestartKeepsTheUnsavedFlushOfTheLastClient` and `ReaderOfTheSourceReleasesNoWriteOfAPendingMigration`.
`NewClientThatHasNotWrittenMigratesAfterALostFlushOfAnEarlierClient` covers the healthy guest.

**Still open:** The cost above. To the agent, a guest that has only read is the same as a probe, so a fix needs a request by which the hook reports a boot.
`test_guest_that_has_booted_after_a_loss_is_restorable_before_its_first_write` is expected to fail.

## Final fix

The [redesign](../guest-order.md) replaced the markers and their tests. An attachment whose guest has lost a flush refuses a new process, and names the remedy. A guest that boots on a new attachment is restorable at once.

**Test:** `test_guest_that_has_booted_after_a_loss_is_restorable_before_its_first_write`.
