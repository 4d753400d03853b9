# N415: `maintenance enter --wait` approved a stop that halted a volume

**Found by:** An independent tester (a model), operator part.

**Symptom:** With three servers:

1. The servers were serviced in turn. In about one of 100 stops, the writer marked the server that had just returned absent again, between the approval and the next stop. Writes waited until the stopped server returned.
2. An agent could not reach server A, and the command approved the stop of B while A was active.
3. If a member was marked absent between the command's two checks, it failed although `--wait` had time left.

**Cause:** 1. The controller can activate a returned disk before the writer's next probe, whose backoff reaches 1 s. The writer adopted that membership, and acted on its outdated `reachable` flag.
2. That is [N391](N391-stop-with-unreachable-member.md). 3. Only the first check was repeated.

**Fix:** 1. A writer that adopts a membership probes its unreachable members at once, so the answer has the 100 ms of `absent_delay` to arrive. This includes the controller's writer of a detached volume,
whose view the check does not get. For an attached volume, the fix of N391 also refuses the stop until the probe has succeeded.
3. After a failed second check, the command ends the maintenance and starts again, until `--wait` has passed. A random delay separates two commands that refuse each other.

**Cost:** At most one more probe per unreachable member and change of membership.

**Later:** The check [probes the agents' links](../link-probes.md), reads the records again afterwards, and refuses if an agent does not answer. A writer whose probe is still outstanding lists that member as unreachable, which also refuses the stop.
A fault after the check can still halt a volume.

**Test:** `MembershipTest.ReturnedMemberIsNotMarkedAbsentAgain` and `test_enter_keeps_waiting_after_its_second_check_fails`; `PartialPartitionTest.StopIsRefusedIfAMigrationStartsDuringTheCheck` and `StopIsRefusedWhileTheOwnerOrTheDestinationDoesNotAnswer`.
