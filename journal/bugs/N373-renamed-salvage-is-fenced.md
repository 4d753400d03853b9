# N373: A salvage failed after a rename of its source

**Found by:** An independent tester (a model), review of the fix of N331.

**Symptom:** At the first damaged block or slow read after the rename, the salvage failed as `fenced`.

**Cause:** Such a read refreshes the memberships, which read the record under the old name and required the old generation.

**Fix:** A salvage finds the record by id, and accepts the generations that renames have added.

**Cost:** The first refresh after a rename lists the volumes.

**Test:** `RenamedSalvageTest.ContinuesAfterADamagedBlock`.
