# N1100: A replaced writer reported writes as saved

**Found by.** An independent tester (a model).

**Symptom.** A writer was cut off, two members were declared lost, and another agent took the volume. The two returned with an old image of the third member's host, while etcd was down.
The first writer then confirmed a durable flush that the volume lacked.

**Cause.** Only the third member knew the later generation, and the writer accepted replies from new incarnations of all three.

**Fix.** If a member has restarted, and each other one has restarted or been unreachable, the writer [reads its record](../obsolete-members.md) before it counts their replies.

**Cost.** One heartbeat per member and one read of etcd per volume after such an event. If etcd is down then, the volume waits for it.

**Still open.** A disk that was declared lost although the writer could reach it throughout still vouches for the old image. The writer [cannot tell that](../obsolete-members.md#a-replaced-writer-n1100) from a restart during an outage of etcd.

**Test.** `ObsoleteMemberTest.ReplacedWriterIsNotRevivedBy*`, of which `LostMembersThatItReachedThroughout` is expected to fail, and `spec/restart.pml`.
