# N1632: Without its primary, a standby with a lost column reported a lag

**Found by:** An independent tester (a model).

**Symptom:** The primary's controller was down, and a column of the standby was declared lost. `mirror status` showed a lag and no error. A forced promotion failed after 25 s and advised a salvage, which a standby refuses.

**Cause:** Only a query from the primary checked for lost columns.

**Fix:** The standby's worker makes the same check every second, from cached records, and records the error. A promotion is refused before it reads a disk, and names `mirror disable`.

**Still open:** The readable columns of that volume cannot be salvaged. Its newest state may be a partial transfer, so a salvage would have to read a snapshot, which it cannot. This was not attempted.

**Cost:** A lookup of each column's disks per standby and second, in memory.

**Test:** `test_standby_with_a_lost_column_is_reported_without_its_primary` in `tests/regression/test_mirror_progress.py`.
