# N1168: The old primary did not report a split brain

**Found by:** An independent tester (a model).

**Symptom:** With an interval of 24 h, the old site stayed healthy although the new primary queried it every second.

**Cause:** Only the sender's own round set the flag.

**Fix:** A primary that another primary queries records the split brain. Any query starts a round within a second, which also corrects what a delayed query has recorded.

**Cost:** A site's token can start a round of each of its mirrors every second, within the site's budget of writes.

**Tests:** `PrimaryWithLongIntervalFollowsTheRoleOfTheOtherSite` in `tests/simulation/scenarios/mirror_test.cc`.
