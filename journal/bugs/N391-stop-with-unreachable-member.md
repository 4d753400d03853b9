# N391: `ok-to-stop` counted a member that the volume's agent could not reach

**Found by:** A lead of an independent tester (a model), operator part, which a developer (a model) reproduced.

**Symptom:** With four servers and the link between an agent and server A down, `maintenance enter C` succeeded. After C had stopped, writes continued in
other columns, but the next recovery of the volume on that agent did not end. A restart of the agent would have halted the guest.

**Cause:** An agent marks a member absent only if no column is whole. So A stayed active, and it answered the command. With three servers, the simulator shows the same whenever the controller has activated A again.

**Fix:** The volume's status lists the members that are unreachable from its agent, or silent for 2 s, in the added field `unreachable_disk_ids`.
Such a member does not count, and the refusal names the disk and the agent.

**Cost:** After a server has restarted, the check can refuse until the agents have probed its disks, which they do every second. An agent of an earlier release reports nothing.
An idle volume contacts one column per second, so it could notice a cut link late; agents now [probe during the check](../link-probes.md). The links of a detached volume's future agent are unknown.

**Test:** `PartialPartitionTest.StopIsRefusedIfAnAgentDoesNotReachARemainingMember` and `StopIsRefusedDirectlyAfterTheLinkOfAnAgentFails`.
