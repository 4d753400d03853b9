# N438: `ok-to-stop` ignores the links of a migration's destination

**Found by:** An independent tester (a model), review of the fixes of N390 and N370.

**Symptom:** The destination of a pending migration could not reach server A. `maintenance enter C` succeeded. After C had stopped, the handover took the volume from a working source, and the guest's write waited. No data is at risk.

**Cause:** The fix of [N391](N391-stop-with-unreachable-member.md) reads `unreachable_disk_ids` only from the owner.

**Fix:** The destination [probes the members](../link-probes.md) during the check, and the health reports `disk_unreachable`. Holding the handover back instead would stall the guest too, because it has already switched over.

**Test:** `PartialPartitionTest.StopIsRefusedIfADestinationDoesNotReachARemainingMember`.
