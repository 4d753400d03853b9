# N161: A repair that did not fit stopped overwrites

**Found by:** A developer (a model), with `PersistentFaultSpaceTest` in the simulator. An independent tester (a model) saw a similar stall on real processes.

**Symptom:** In 18 of the seeds 0 to 399, an overwrite waited with `cluster_full` after a disk or server had failed at 63 to 76% live data.
Most waits lasted 30 s, until the copy timed out, and the same copy could then start again.

**Cause:** The controller started and continued copies for which the disk had no space, through four errors in its estimate.

1. It chose a replacement before it had asked the disks for the column sizes, from the mean of a sample of up to 5 s before.
2. It subtracted an old garbage figure from current used bytes if the agent did not answer.
3. A disk may become as full as the column's other members. Their fill included the copies that they were receiving, so each copy justified the others.
4. A returning member may become as full as it was. This also applied to a new member, whose used bytes grow with its own copy.

**Fix:** A column with two copies gets a replacement only after a sample with column sizes, which the scheduler requests. It also requests one while
a joining member is full. A column whose agent does not answer keeps at least its previous size. The two exceptions no longer count copies in progress.

**Cost:** Such a repair starts up to one sample later, which takes 2 s if an agent and a disk are silent. The failed member is marked absent
in a version of its own. After a change of the leading controller, a running copy counts as a returning member.

**Test:** `OversizedCopies/PersistentFaultSpaceTest`.
