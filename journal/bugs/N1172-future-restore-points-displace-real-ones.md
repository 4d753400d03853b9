# N1172: Restore points from the future displaced all later ones

**Found by:** An independent tester (a model).

**Symptom:** After a clock that had been a year ahead was corrected, each new restore point was deleted at once.

**Cause:** The schedule kept the highest periods, also those after the present.

**Fix:** The schedule counts only restore points up to the present. It keeps the later ones, because the present clock may be the wrong one.

**Cost:** Those take space until the operator deletes them.

**Tests:** `FuturePointsDisplaceNoOthers` in `tests/unit/mirror/restore_points_test.cc`.
