# K44: An unreadable snapshot kept the space of all others (partly fixed)

**Found by:** The developers (models), who documented it as a limit.

**Symptom:** While one snapshot had an unreadable map page, deleting other snapshots of its volume freed nothing.

**Cause:** The reference scan failed at that page, and so released no extent.

**Fix:** The scan skips the page, and releases the unreferenced extents that were created after it was written. Older ones must stay: nothing shows which
of them the page refers to, and it can become readable again when a disk returns. No pass runs either, because a pass cannot translate the page.

**Cost:** None.

**Test:** `UnreadableSnapshotTest`, which also restores the page and reads the snapshot. `test_unreadable_snapshot_does_not_keep_the_space_of_another`
passes with chunks, and is enforced: it deletes a later snapshot. That is no fix of the rest. `UnreadableSnapshotTest.DoesNotKeepTheDataOfEarlierSnapshots` deletes an earlier one, and is an expected failure.
A fix needs a map from extents to the sectors that they hold, which cold extents do not have.
