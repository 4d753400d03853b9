# N333: `ok-to-stop` permitted a stop that halted a volume

**Found by:** An independent tester (a model), operator part.

**Symptom:** The link between servers A and B was down, and A had restarted. `ok-to-stop C` and `maintenance enter C` succeeded, and I/O then
waited until C returned.

**Cause:** A had compared its columns only with C, which counts as caught up. Marking C absent voids that comparison, and A rejects requests until it reaches B.

**Fix:** The commands ask each disk for its pending comparisons, with the new request `ListPendingComparisons`. A member does not count if it has one with a member that keeps
running, and the refusal names both. `disk declare-lost` is unchanged: it promises a remaining copy, which A is.

**Cost:** One more request per disk and check. A server of an earlier release cannot answer it, and counts as before. The health stayed `ok` in this state until it [asked too](../link-probes.md); it now reports `comparison_pending`.

**Test:** `PartialPartitionTest.StopIsRefusedIfTheRemainingMembersHaveNotCompared`.
