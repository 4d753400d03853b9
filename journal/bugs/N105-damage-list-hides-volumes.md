# N105: Many damaged ranges of one volume hid the damage of others

**Found by:** An independent tester (a model), operator part.

**Symptom:** With over 4,096 damaged ranges in one volume, `firn scrub` of another damaged volume exited with 0.

**Cause:** The status of a disk cut its list at 4,096 ranges, in the order of the columns.

**Fix:** The list always has the first range of every damaged column.

**Cost:** None.

**Test:** `test_many_damaged_ranges_hide_no_other_volume` in `tests/regression/test_damaged_volumes.py`.
