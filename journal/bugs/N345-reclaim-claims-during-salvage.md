# N345: A reclaim fenced a salvage that had just begun

**Found by:** A lead from reading the code. A developer (a model) reproduced it in the simulator.

**Symptom:** The controller claimed a generation directly after a salvage had claimed one, which fences that salvage.

**Cause:** The reclaimer checked for a salvage several requests before its claim.

**Fix:** The claim itself fails if a salvage is newer than the record that the reclaimer checked.

**Cost:** None.

**Test:** `LateReclaimTest.FencesNoSalvageThatBeginsDuringItsFirstAttempt`.
