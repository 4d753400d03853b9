# N1381: A failed attach could take effect later, and no agent served it

**Found by:** The simulator (seed 2878, at an intermediate commit).

**Symptom:** An attach failed with "unknown outcome". Seconds later the record named its attachment, which the agent neither served nor marked as lost. Health stayed at `error` until the next attach.

**Cause:** After the failure the agent read the record once. etcd applied the claim after that read.

**Fix:** The agent first writes the record again, unchanged, until etcd answers. A pending claim then fails its comparison, and one that was applied is seen and marked as lost.

**What remains:** An agent that exits before that write does not repeat it. A forced attach that fails may still end the earlier attachment.

**Cost:** One write to etcd after such a failure.

**Test:** `LateClaimTest.FailedAttachLeavesNoAttachmentThatNoAgentServes`.
