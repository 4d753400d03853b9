# N429: A salvage stopped waiting for repairs that a restart had interrupted

**Found by:** An independent tester (a model), review of the fix of N422.

**Symptom:** All three servers restarted while they combined the copies of a log entry. The salvage dropped the entry, and reported `log_truncated`.

**Cause:** The salvage waits only for the first repair of an extent, and counted the interrupted one.

**Fix:** A listing from another incarnation of a disk resets that disk's counts.

**Cost:** None.

**Test:** `test_salvage_waits_for_a_combination_that_a_restart_has_interrupted`.
