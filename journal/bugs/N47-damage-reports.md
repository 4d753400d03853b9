# N47: The reports of damage were wrong

**Found by:** An independent tester (a model), storage part.

**Symptom:** `unreadable_range` stayed after the advised overwrite. `damaged_range` was forgotten when the servers restarted.

**Cause:** The agent never removed a range from its list. A disk kept its damaged blocks only in memory.

**Fix:** A write or trim removes what it covers from the ends of a range. Each disk stores its damaged ranges in two copies, in unused
space before the journal. A journal record was rejected: it needs a new format version, and scattered damage could fill the journal.
Removing the blocks from the stored ones was rejected, because a transient read error on all members would then become a loss.

**Cost:** Up to two more reads when a disk opens. Ranges beyond 400 per disk are forgotten; volumes share the 400 equally. The list names
the volumes that had more, and the disk reports their columns until a scrub, so that health is not `ok` once the listed ranges are gone. The report of a transient read error now needs a scrub to end, and no longer ends with a restart.

**Test:** `test_overwrite_ends_the_report_of_an_unreadable_range` and `test_damage_is_still_reported_after_a_restart`
in `tests/regression/test_damaged_volumes.py`; `RepairTest.DamageAndItsRepairSurviveARestart` and the three tests after it.
