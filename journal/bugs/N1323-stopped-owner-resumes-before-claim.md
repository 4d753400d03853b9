# N1323: A forced attach fenced a stopped owner that had resumed meanwhile

**Found by:** An independent tester (a model).

**Symptom:** During an orderly restart of the owner's agent, with a slow etcd, `attach --force` discarded writes that the resumed owner had flushed.

**Cause:** An owner whose record has `stopped_epoch` has saved everything, and gets no time to answer. The claim compared only the attachment's id, which a resume keeps.

**Fix:** The claim fails with `unavailable` if the record has lost `stopped_epoch` since the attach read it. The repeated attach asks the owner to save its writes. Evacuations and takeovers make the same claim.
Comparing the generation instead would let an owner that keeps failing to resume defeat every forced attach, because each of its attempts claims one.

**Cost:** The command repeats the attach for 3 s. With a slower etcd it fails, and must be repeated.

**Test:** `AgentTest.ForcedClaimFailsIfAStoppedOwnerHasResumed` in `tests/simulation/scenarios/agent_test.cc`.
