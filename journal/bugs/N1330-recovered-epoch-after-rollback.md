# N1330: An attach after a rollback reported the recovery of attachment 0

**Found by:** An independent tester (a model), as a lead.

**Symptom:** After a lost attachment, a detach and a rollback, the attach printed `recovered_epoch: 0` and a `recovered_attachment_id` of zeros.

**Cause:** The lease wait was still pending, and the attach then reported the root's attachment. The root of a rollback has none.

**Fix:** The attach reports nothing for such a root. `volume wait` still fails for the lost attachment: a rollback reads no log, so that it works on a damaged one, and no attach recovers those epochs afterwards.

**Cost:** None.

**Test:** `AgentTest.AttachAfterARollbackReportsNoRecoveredEpoch` in `tests/simulation/scenarios/agent_test.cc`.
