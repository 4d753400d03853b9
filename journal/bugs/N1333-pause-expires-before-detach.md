# N1333: The pause of a forced attach expired while the owner's detach waited for a lock

**Found by:** An independent tester (a model), as a lead. The simulator reproduced it.

**Symptom:** Other requests held the volume's lock on the owner while they waited for etcd, and the attaching agent's etcd was slow too. The attach discarded flushed writes of an owner that had answered at once.

**Cause:** The attach ignored that the detach had timed out. The owner's pause ended after 2 s, and it acknowledged writes until the fence.

**Fix:** That of [N1115](N1115-forced-attach-of-unreachable-owner.md): after an unconfirmed detach, the attach drains the owner through the disks.

**Cost:** None beyond that fix. It needs upgraded servers.

**Test:** `AgentTest.ForcedAttachLosesNoWriteWhileTheDetachWaitsForALock` in `tests/simulation/scenarios/agent_test.cc`.
