# N1320: `volume sync` succeeded through an attachment that had ended

**Found by:** An independent tester (a model).

**Symptom:** A migration ended with the source's detach, and etcd answered that host late. The guest wrote on the destination. A `volume sync` on the source's host succeeded, and the write was then lost with the destination's host.

**Cause:** The command asks the local agent when etcd is slow. A serving attachment answers after it has stored a flush, which fenced disks refuse. One that is detaching, or whose agent is stopping, stores none, so nothing showed that it had a successor.

**Fix:** If such an attachment has saved no new epoch since the request arrived, its agent reads the record, and fails the request unless the attachment is still the owner.
The lease cannot replace that read, because a successor does not wait for it after a clean end.

**Cost:** Such a sync needs etcd. Without it, the command fails after 30 s with "durability is unknown".

**Test:** `AgentTest.SyncFailsAfterADetachWhoseMetadataReplyIsDelayed` and `SyncOfAStoppedAgentSucceedsOnlyUntilItsAttachmentIsReplaced`, in `tests/simulation/scenarios/agent_test.cc`.
