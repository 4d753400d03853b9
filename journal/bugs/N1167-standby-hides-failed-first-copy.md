# N1167: The standby's site never reported a failed first copy

**Found by:** An independent tester (a model).

**Symptom:** 45 s after the primary had failed during the first copy, the other site had the health `ok`.

**Cause:** Without a lag, a mirror was behind only with an error, which only a sender records.

**Fix:** A mirror whose lag is unknown is behind.

**Cost:** Both sites report `mirror_behind` during every first copy.

**Tests:** `BothSitesAreBehindUntilADeletedStandbyIsCopiedAgain` in `tests/simulation/scenarios/mirror_test.cc`.
