# N115: With many snapshots, a deletion freed nothing (narrowed)

**Found by:** An independent tester (a model), core part.

**Symptom:** With 220 snapshots of a thin volume, no sweep started at 43% fill. With 96 snapshots, none started on a full cluster.

**Cause:** A pass rewrites the directories of all snapshots before it frees anything, and stored each of them whole. Its estimate also counted them twice, and took the
number of pages from the live bytes.

**Fix:** The estimate is corrected, which fixes the first case. For the second, a pass cuts the directories into sections of about one record, and stores a section once for all consecutive
snapshots in which none of its pages has a new version. The index of a directory already lists arbitrary ranges, so the format is the same. The reference scan counts a shared record once. That of commit 77667fd counts
it once per snapshot, and so only takes its extent for fuller than it is.

Snapshots that differ in every section share nothing, so their directories still did not fit. If they leave no pass, the planner now **patches** them: the index of a new directory lists the unchanged rows where the old one stored them,
and only the rows of rewritten pages are stored. The patches of all snapshots share records. The reference scan counts the pages and the runs of pages that refer to each extent, which gives the cost of a victim.
The first pass for which whole directories fit joins the pieces again. An interrupted pass resumes with whichever form is smaller.

**Not fixed:** A victim is skipped if its patches, about 100 bytes per snapshot and scattered page, exceed what it frees. And one victim with all versions of its pages must still fit into half of the free space, or of the volume's grants.
By calculation, a victim of 8 MiB with 128 scattered pages reaches the first limit at about 400 snapshots. Deleting further snapshots lowers both costs, and frees every extent that none refers to without a pass.
A remedy must let a pass reserve the job pools of several columns, or free the old directories in steps.

Replacing the directories one snapshot at a time was examined twice and not built. Old directories share their extents with pages that later snapshots still refer to, so a step would free nothing.

**Cost:** A rewritten directory of 512 rows or more takes two more blocks. While the directories exceed an eighth of the free space, planning a pass reads them once more.
A patched directory takes two more read requests per patched run of pages.

**Test:** `test_deletion_frees_space_beside_many_snapshots` in `tests/regression/test_many_snapshots.py`, `DistinctSnapshotsTest`, and `SweepRangeTest.SnapshotsThatShareDirectorySectionsOutliveEachOther`.
