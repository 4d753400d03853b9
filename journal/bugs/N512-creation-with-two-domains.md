# N512: No volume could be created while one of three domains was down

**Found by:** An independent tester (a model).

**Symptom:** Create, clone and restore failed during an approved maintenance.

**Cause:** Placement required three usable failure domains.

**Fix:** The members in the third domain start as absent. See [the design](../double-faults.md).

**Test:** `DomainLossTest.VolumeIsCreated*` and `RackLossTest.VolumeIsCreatedWhileARackIsDown`.
