# N401: Rollbacks took every slot of full disks

**Found by:** A lead of an independent tester (a model).

**Symptom:** On three full disks of 700 MiB, 21 rollbacks of unchanged clones took all 21 free slots, also those for checkpoints. The next rollback hung.

**Cause:** A rollback stores its directory in a new extent, and frees nothing if snapshots retain all others. The controller's reclaim, which follows even a refused rollback, wrote such a checkpoint too.

**Fix:** If the disks are full, the volume has no grant and snapshots retain all its extents, the rollback fails with `no_space`, and the reclaim skips a checkpoint that changes nothing.
A rollback that frees an extent proceeds, and so does a repetition. Only disks with more columns than their reserve can serve grant nothing.

**Remainder:** The claim of the generation also recorded the change of content, so a refused rollback ended the restorability of saved guests and the base of an incremental import.
A rollback now claims one generation for its checks, and a second one that records the change. It repeats the checks then, so a refusal is still recorded if the disks fill in between.

**Failed attempt (N681):** The record first changed after the checks, under the same generation. A label could then have the root's generation without the rollback.
After a loss of etcd the rebuild trusted that label, and the next incremental backup applied to the wrong base without an error.

**Cost:** A rollback fences the columns and reads the tables twice.

**Not changed:** An attach that keeps its directory publishes no manifest. A tester suspected that this keeps deleted extents. After 10 kills of a real agent and 9 simulated power losses during a trim, the space was always freed.
Publishing one there would lose data: the loaded table can lack the extent that holds the directory.

**Test:** `FullClusterRollbackTest`, and `tests/regression/test_interrupted_rollback.py`.
