# N1361: Two concurrent demotions set the writes of both sites aside

**Found by:** An independent tester (a model).

**Symptom:** Both sites of a split brain were demoted at once. Only a forced promotion remained, and it silently returned to the state before the failover. `mirror disable` after a diverged demotion reverted the site's writes too.

**Cause:** A demotion treated a demoting site like a primary. Since the fix of N1165, a promotion and `mirror disable` omitted the writes that a demotion had set aside.

**Fix:** A demotion sets writes aside only against a primary. Against a demoting site it waits, and its error names the forced promotion, which keeps that site's content and lets the other demotion finish. No rule can tell which site's writes the operator needs. `mirror disable` keeps the site's own writes, and the prompt of a promotion that omits some names their snapshot.

**Cost:** Two concurrent demotions need one more command.

**Tests:** `one_site_keeps_its_writes` in `spec/mirror_roles.pml`. `ConcurrentDemotionsSetNoWritesAside` and `DisablingKeepsTheWritesThatADemotionSetAside` in `tests/simulation/scenarios/mirror_test.cc`.
