# N1165: A demoted standby was promoted to the writes that it had set aside

**Found by:** An independent tester (a model).

**Symptom:** A standby was promoted by force, written and demoted. Both sites were healthy, and a promotion before the next daily round gave writes that the primary never made.

**Cause:** The demotion makes the diverged state the newest mirror snapshot, to which a promotion returned. Nothing started a round at the primary.

**Fix:** The demotion records the newest snapshot that both sites have had, and until the next commit a promotion returns to that one. Without one it is refused. `mirror disable` returns to the site's own writes. The demotion's query starts a round at the primary.

**Cost:** The mirror's record has the new key `common_snapshot_name`. A site that also loses etcd before the next commit loses that name.

**Tests:** `PromotionOmitsTheWritesThatADemotionSetAside` and `PrimaryWithLongIntervalFollowsTheRoleOfTheOtherSite` in `tests/simulation/scenarios/mirror_test.cc`.
