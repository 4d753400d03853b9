# N510: A column with one working member was never copied

**Found by:** An independent tester (a model), with faults that stay in place.

**Symptom:** Two members of a column were down, as with maintenance and one dead disk. The third was not copied, and the next agent restart left the volume offline until somebody declared a disk lost.

**Cause:** A copy listed two active members, because one may be an old image.

**Fix:** The controller copies a member that proves that it is none. The copy becomes active if the server of another member still runs, as a [witness](../witness.md). With both other servers down, the volume still waits for one of them or `declare-lost`, because a promotion without a witness [lost data](N860-stale-survivor-in-an-older-etcd.md).

**Still open:** That wait. Letting further servers save each removal [was tried, and stops writers](../obsolete-members.md#an-attempt-at-the-writers-wait). `ObsoleteMemberTest.CopyIsPromotedWhileTwoServersAreDown` is expected to fail.

**Cost:** A short outage of two members now starts a copy, which ends as a move.

**Test:** `SurvivorTest`, `WitnessTest`, `regression/test_double_faults.py`, `spec/survivor.pml` and `spec/witness.pml`.
