# N860: A stale member was promoted as a survivor in an older etcd

**Found by:** An independent tester (a model), before the release.

**Symptom:** Member A was cut off and marked absent, and a durable flush returned on B and C. Then B, C, the agent and the controller lost power, and etcd started from an earlier copy of its directory.
The copy of A was promoted, and the volume served old content for good, with health `ok`.

**Cause:** The promotion trusted a majority's confirmation of etcd's history. But a writer uses a membership as soon as etcd has it, so no running server need have seen it. The model assumed that half had.

**Fix:** A copy from a survivor is never promoted on that evidence. It is completed from two active members, compared with a [witness](../witness.md), or completed from one after `declare-lost`.

| Rejected evidence | Why |
|---|---|
| An unchanged raft term | A snapshot of etcd's virtual machine with its memory keeps the term. |
| A controller that has watched etcd throughout | It may be in the same snapshot, or be cut off while the writer commits. |
| A running writer that still has the survivor in its write set | It may have been replaced in the lost history. |
| A majority saves each removal before the writer uses it | Probably sound, but neither modelled nor built. It adds a round to every failover, and released agents omit it. |

**Cost:** The volume of such a column waits for a second member or the operator, as in 77667fd.

**Test:** `SurvivorTest.StaleMemberIsNotTrustedAfterAnUndetectedRollback`, and `without_second_source` of `spec/survivor.pml`.
