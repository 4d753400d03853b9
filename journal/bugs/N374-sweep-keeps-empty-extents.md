# N374: A sweep kept an empty slot in every column

**Found by:** A developer (a model), with simulator seed 1026.

**Symptom:** After all snapshots were deleted, an idle volume exceeded its space bound. Each column had an open cold extent without live data.

**Cause:** A sweep moves snapshot data to extents of its own. Those stayed open when their last snapshot was deleted, and only closed extents are freed.

**Fix:** A reference scan closes a cold extent to which nothing refers.

**Cost:** None.

**Test:** `ExtentTableTest.OpenColdExtentIsDeadAfterItsLastSnapshot`.
