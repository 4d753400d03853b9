# N1182: A recovery did not finish on overloaded disks

**Found by:** An independent tester (a model).

**Symptom:** 48 volumes overloaded eight disks of 20 MB/s. A volume with a log tail of 100 MiB did not serve 130 s after its agent's restart.

**Cause:** The listing's reads, the rewritten tail and the first checkpoint have no credit, so they shared an eighth of each disk with all starved writers.
A listing of one page never counted as progress, so the timeout discarded the attempt.

**Fix:** A disk gives [up to half of its bytes](../disk-progress.md#recoveries-and-repairs) to tail listings, and to all operations of a volume from its fence until its first root.
That needs nothing from the agent. Every page of a listing counts as progress.

**Result:** The tester's script served after 7.1 s, in one run.

**Cost:** Neighbours lose up to half of a saturated disk during a recovery.

**Not changed:** A listing still reads and verifies whole extents. A tail of gigabytes on disks this slow takes over 30 s, with or without neighbours.

**Tests:** `KnownOverloadTest.RecoveryTakesAtMostThirtySeconds`, `DiskSchedulerTest.Recover*`.
