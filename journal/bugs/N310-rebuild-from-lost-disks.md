# N310: A rebuild restored a volume from disks that had been declared lost

**Found by:** An independent tester (a model), operator part.

**Symptom:** Two members of a column were replaced together, and the third moved. After a loss of etcd the two ran again with their old disks, and the current
members started after the first rebuild. The volume had its old content, the repetition exited with 0, and health was `ok`.

**Cause:** The two agreed on the old membership, which sufficed as evidence. The servers' lost marks apply only on completion, and the jump of the
versions then hid the later state.

**Fix:** While two servers are silent, a volume is deferred if an active member is lost in the servers' copy of the disk records, or lacks its column.
With one silent server, a member of any later write set responds.
The first version ignored a member that the operator declares lost during the recovery, as an independent tester (a model) showed. It counts too.

**Cost:** Such a volume waits for a rebuild that is incomplete anyway. Servers that neither etcd, a backup nor a saved copy names cannot be waited for.

**Test:** `test_rebuild_does_not_restore_a_volume_from_its_lost_disks`, with and without the saved disk records.
