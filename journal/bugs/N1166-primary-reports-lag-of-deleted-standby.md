# N1166: The primary reported the lag of a deleted standby

**Found by:** An independent tester (a model).

**Symptom:** During the new first copy of a standby that had been deleted, the primary reported a lag of 8 s.

**Cause:** The sender kept the time of its last copy whatever the standby reported.

**Fix:** The sender forgets that time unless the standby's newest snapshot is the recorded one or a later one of its own. It also does so in a split brain, and when the name belongs to another volume.

**Cost:** None.

**Tests:** `BothSitesAreBehindUntilADeletedStandbyIsCopiedAgain` in `tests/simulation/scenarios/mirror_test.cc`.
