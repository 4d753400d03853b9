# N115: With many snapshots, a deletion freed nothing (narrowed)

**Found by:** An independent tester (a model), core part.

**Symptom:** With 220 snapshots of a thin volume, no sweep started at 43% fill. With 96 snapshots, none started on a full cluster.

**Cause:** A pass rewrites the directories of all snapshots before it frees anything, and stored each of them whole. Its estimate also counted them twice, and took the
number of pages from the live bytes.

**Fix:** The estimate is corrected, which fixes the first case. For the second, a pass cuts the directories into sections of about one record, and stores a section once for all consecutive
snapshots in which none of its pages has a new version. The index of a directory already lists arbitrary ranges, so the format is the same. The reference scan counts a shared record once. That of commit 77667fd counts
it once per snapshot, and so only takes its extent for fuller than it is.

**Not fixed:** Snapshots that differ in every section, as after random writes all over the volume, share nothing. Their directories must still fit into half of the free space, or of the volume's grants.

Replacing the directories one snapshot at a time was examined twice and not built. Old directories share their extents with pages that later snapshots still refer to, so a step would free nothing.

**Cost:** A rewritten directory of 512 rows or more takes two more blocks. While the directories exceed an eighth of the free space, planning a pass reads them once more.

**Test:** `test_deletion_frees_space_beside_many_snapshots` in `tests/regression/test_many_snapshots.py`, and `SweepRangeTest.SnapshotsThatShareDirectorySectionsOutliveEachOther`.
