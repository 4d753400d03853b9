# N51: A scrub failed beside a move, and `drain_blocked` was wrong

**Found by:** An independent tester (a model), storage and leads part.

**Symptom:** `firn scrub` exited with 1 if a column moved meanwhile. `drain_blocked` stayed on an empty disk, and was missing while a drain
waited for maintenance.

**Cause:** The scrub used one listing of the members. The blocked disks were updated only by a plan, which skips empty disks and columns
with a member in maintenance.

**Fix:** After a failure the scrub lists the members again, drops those that have left and scrubs their successors. An empty disk is never
blocked, and one whose column has a member in maintenance is.

**Cost:** None.

**Test:** `test_scrub_follows_a_replica_that_moves` in `tests/regression/test_damaged_volumes.py`, and the first test of
`tests/regression/test_maintenance.py`.
