# N317: After an agent restart, a snapshot was detached from an idle client

**Found by:** An independent tester (a model), clients part.

**Symptom:** `volume detach data@first` needed no `--force` although QEMU had the snapshot open, which could then be deleted.

**Cause:** The fix of N26 omitted snapshots, whose detach counted only open sockets.

**Fix:** Their connections get the same markers, in a subdirectory, so that they have no effect on the order of writes across volumes.
Such a client also keeps its connection slot, which an independent tester (a model) found missing in the first version.

**Cost:** As for N26, a process that closed the snapshot while the agent was down, and keeps running, makes the detach need `--force`.

**Test:** `test_idle_client_keeps_its_snapshot_attached`.
