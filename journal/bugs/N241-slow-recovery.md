# N241: A recovery that made progress timed out, and a slow salvage dropped the log tail

**Found by:** Suspected by an independent tester (a model). A developer (a model) reproduced it in the simulator, and found the salvage's loss beside it.

**Symptom:** If the disks needed longer than `recovery_timeout` to list the log tail, the attach failed, and a repetition started from the beginning.
A salvage waited only 10 s for the listing, and then left out saved writes with `log_truncated`.

**Cause:** The timeouts limited the total time. A page of a listing could also read 2 GiB before it showed any progress.

**Fix:** `RecoveryDeadline` starts again if a new page was listed or a part of the tail was rewritten. Repeated requests do not count, so the
wait stays finite. A server starts no further reads for a page after 2 s.

**Cost:** After progress, a recovery fails up to two timeouts after its disks have stopped. Servers of earlier releases still send whole pages.
Loading the directory and writing the first checkpoint do not count as progress. No test has a slow rewrite.

**Test:** `SlowRecoveryTest` in `tests/simulation/scenarios/slow_recovery_test.cc`.
