# N115: With many snapshots, a deletion freed nothing (partly fixed)

**Found by:** An independent tester (a model), core part.

**Symptom:** With 220 snapshots of a thin volume, no sweep started at 43% fill. With 96 snapshots, none started on a full cluster.

**Cause:** A pass rewrites the directories of all snapshots before it frees anything. Its estimate also counted them twice, and took the
number of pages from the live bytes.

**Fix:** The estimate is corrected, which fixes the first case. The second is open: the directories must be replaced one snapshot at a time,
with a checkpoint that frees the old one in between.

That design was examined and not built. Only a reference scan frees an old directory, and in the middle of a pass it would also release the copies and pages
that the remaining snapshots do not name yet. A mistake there loses snapshots. An old directory that shares its extents with pages would free nothing anyway.

**Cost:** None.

**Test:** `test_deletion_frees_space_beside_many_snapshots` in `tests/regression/test_many_snapshots.py`, whose case with small disks is an
expected failure.
