# N125: an equal replacement never received all columns on a full cluster

Found by an independent tester (a model) who reviewed the fix of N54. No release has it.

**How it showed.** At 93% live data, a dead disk was replaced by one of the same size, and a column stayed degraded.

**Cause.** The fix of N54 limited every new member to 90% live data.

**Fix.** A new member may become as full as the column's fullest active member, plus 1%.

**Cost.** The replacement is then as full as the disk that it replaces.

**Test.** `RepairSpaceTest.EqualDiskReplacesADeadOneOnAFullCluster`.
