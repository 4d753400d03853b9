# N1170: A restore revived the mirror of a deleted volume

**Found by:** An independent tester (a model).

**Symptom:** After `metadata restore`, `mirror enable` of a new volume of that name succeeded and copied nothing.

**Cause:** The restore brought the mirror's record back, and `mirror enable` accepted it without comparing the volume ids.

**Fix:** `mirror enable` replaces a record with other ids. The controller removes a mirror if each of its volumes has a tombstone, or its name belongs to another volume. A missing record alone is no evidence.

**Cost:** None.

**Tests:** `MirrorOfDeletedVolumesIsRemoved` in `tests/simulation/scenarios/mirror_test.cc`.
