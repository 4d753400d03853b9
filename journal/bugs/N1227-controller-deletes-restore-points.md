# N1227: The controller deleted restore points that the schedule keeps

**Found by:** An independent tester (a model).

**Symptom:** After the operator deleted the oldest restore points of one volume, the controller deleted those of the mirror's other volumes. After a rebuild of etcd, a primary that mirrored the volume together with a new one deleted all of them.

**Cause:** The schedule considered only the restore points that all volumes have, and took every older one for the remains of an interrupted attempt. The adoption of a standby without a mirror's record did not check the site.

**Fix:** A volume keeps what the schedule selects from its own restore points, and what it selects from the common ones. The volume's record names the site of its standby, and no other site can adopt it.

**Cost:** An interrupted attempt leaves one more restore point for its period. The volume's record has the new key `standby_site`.

**Tests:** `DeletedRestorePointLeavesThoseOfOtherVolumes` and `OnlyItsOwnSiteAdoptsAStandby` in `tests/simulation/scenarios/mirror_test.cc`.
