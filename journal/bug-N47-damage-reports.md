# N47: The reports of damage were wrong (partly fixed)

**Found by:** An independent tester (a model), storage part.

**Symptom:** `unreadable_range` stayed after the advised overwrite. `damaged_range` is forgotten when the servers restart.

**Cause:** The agent never removed a range from its list. A disk keeps its damaged blocks only in memory.

**Fix:** A write or trim removes what it covers from the ends of a range. The second part is open: it needs a journal record, and so a new
format version. Removing the blocks from the stored ones instead was rejected, because a transient read error on all members would then
become a loss.

**Cost:** None.

**Test:** `test_overwrite_ends_the_report_of_an_unreadable_range`, and the expected failure `test_damage_is_still_reported_after_a_restart`,
in `tests/regression/test_damaged_volumes.py`.
