# N401: Rollbacks took every slot of full disks

**Found by:** A lead of an independent tester (a model).

**Symptom:** On three full disks of 700 MiB, 21 rollbacks of unchanged clones took all 21 free slots, also those for checkpoints. The next rollback hung.

**Cause:** A rollback stores its directory in a new extent, and frees nothing if snapshots retain all others. The controller's reclaim, which follows even a refused rollback, wrote such a checkpoint too.

**Fix:** If the disks are full, the volume has no grant and snapshots retain all its extents, the rollback fails with `no_space`, and the reclaim skips a checkpoint that changes nothing.
A rollback that frees an extent proceeds, and so does a repetition. Only disks with more columns than their reserve can serve grant nothing.

**Remainder:** The claim of the generation also recorded the change of content, so a refused rollback ended the restorability of saved guests and the base of an incremental import.
The record now changes after the last check and before the first write, if the generation is still the claimed one. A check before the claim would leave a race, and read the tables twice.

**Cost:** A second update of the record per rollback.

**Not changed:** An attach that keeps its directory publishes no manifest. A tester suspected that this keeps deleted extents. After 10 kills of a real agent and 9 simulated power losses during a trim, the space was always freed.
Publishing one there would lose data: the loaded table can lack the extent that holds the directory.

**Test:** `FullClusterRollbackTest`.
