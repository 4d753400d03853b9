# N1100: A replaced writer reported writes as saved

**Found by.** An independent tester (a model).

**Symptom.** A writer was cut off, two members were declared lost, and another agent took the volume. The two returned with an old image of the third member's host, while etcd was down.
The first writer then confirmed a durable flush that the volume lacked.

**Cause.** Only the third member knew the later generation, and the writer accepted replies from new incarnations of all three.

**Fix.** If a member has restarted, and each other one has restarted or been unreachable, the writer [reads its record](../obsolete-members.md) before it counts their replies.

**Cost.** One heartbeat per member and one read of etcd per volume after such an event. If etcd is down then, the volume waits for it.

**Second fix.** A disk that is declared lost although the writer reaches it throughout still vouches for the old image. The writer [cannot tell that](../obsolete-members.md#a-replaced-writer-n1100) from a restart during an outage of etcd.
So `disk declare-lost` and `disk replace` refuse a silent disk that leaves a column one member, unless its host answers or refuses connections, or each attached volume's agent reports that it does not reach the disk.
An attachment that was ended by force and is not fenced yet counts as an agent that does not answer.

**Its cost.** If both a dead server and a writer's host are silent, the operator must pass `--powered-off`. The command takes up to 6 s longer for a silent disk.

**Still open.** That statement can be wrong, and `--allow-data-loss` skips the check. A firewall that rejects only the operator's connections looks like a stopped server.

**Test.** `ObsoleteMemberTest.ReplacedWriterIsNotRevivedBy*`, `*DeclaredLost*`, `test_silent_disks_of_a_silent_writer_are_declared_lost_only_if_powered_off` and `spec/restart.pml`.
`LostMembersThatItReachedThroughout` makes the wrong statement, and is expected to fail.
