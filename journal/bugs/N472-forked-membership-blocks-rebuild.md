# N472: Two memberships with one version kept a rebuild from completing (partly fixed)

**Found by:** A developer (a model), with simulator seed 3687 of 0c585ee. It was not shown on real processes.

**Symptom:** After two rollbacks of etcd, every rebuild deferred a volume with "column 17 changed during the rebuild". The volume stayed unavailable.

**Cause:** The store that was rolled back assigned a version again, with another joining member. The rebuild sent one of the two memberships to all disks, and a disk rejects other members in its own version.

**Fix:** If a disk has the same version and the same active members, the rebuild fences it under its own membership. Only active members decide what is saved, and a joining one is copied again in the new version.

**Still open:** If the two name different active members, the rebuild keeps deferring the volume, because either could name a disk that has missed writes. No seed showed that, and no fix was tried.

**Cost:** One more request per such disk.

**Test:** `ForkedMembershipTest.RebuildCompletesIfTheActiveMembersAgree`. `RebuildCompletesIfTheActiveMembersDiffer` is an expected failure.
