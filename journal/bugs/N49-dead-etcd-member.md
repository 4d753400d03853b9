# N49: with one etcd member off, a second agent took a running one's name, and a clean stop left volumes `lost`

**Found by** an independent tester (a model), reports part.

**Cause.** The running agent learned of the challenge through a watch on the dead member, which it checks every 30 s, and the challenge lasts 3 s.
A stopping agent had 2 s to record its stop, which is also the timeout of one request to one member.

**Fix.** The new agent also asks the registered address for its name. A stopping agent has 8 s.

**Not covered.** A running agent of an earlier release, or one with the same advertised address, is still found only by the challenge.

**Cost.** While etcd is unreachable, an agent's stop takes up to 8 s instead of 2 s.

**Tests.** `AgentTest.RefusesTheNameOfARunningAgentThatCannotSeeTheChallenge` and `AgentTest.StopIsRecordedThroughASlowMetadataService`.
