# N1162: A delayed message hid the lag of a standby

**Found by:** An independent tester (a model).

**Symptom:** After a link had stalled for 40 s, the standby reported a lag of 2 s and lacked a write of 36 s.

**Cause:** The receiver subtracted the age in a request from the time of its arrival, so the time in transit counted as 0.

**Fix:** A query states a time on the receiver's own clock, which the sender derives from the previous reply. A commit's age counts from the last chunk, whose reply precedes it. See [the design](../mirror-lag.md).

**Cost:** Added fields in three messages. The standby's lag of an idle volume is up to a tenth of the interval higher. A primary of release 0.2.0 sends an empty transfer in each idle round.

**Tests:** `DelayedRequestsAndSkewedClocksHideNoLag` and `DelayedCommitHidesNoLag` in `tests/simulation/scenarios/mirror_test.cc`.
