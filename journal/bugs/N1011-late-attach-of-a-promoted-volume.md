# N1011: A delayed request of a mirror attached a volume after its promotion

**Found by:** Seed 6 of `MirrorTest.PromotionsUnderFaultsYieldPrefixes`, once the fix of N993 had changed its timing.

**Symptom:** The guest of a promoted volume could not attach it until `firn volume detach`. The stale attachment could not write, so no data changed.

**Cause:** Without the standby's mark, an attach with any transfer id is that of an export. The model had always required the current claim.

**Fix:** The request states that it requires an import. The agent's transaction also fails if the import has ended since the agent read the record.

**Test:** `IncompleteTargetTest.DelayedAttachLeavesAPromotedVolumeDetached`.
