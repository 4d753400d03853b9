# N1163: Clock skew within a site hid a stopped mirror

**Found by:** An independent tester (a model).

**Symptom:** With a controller whose clock was 10 min ahead of the operator's host, a standby that lacked 25 s of writes had the lag 0.

**Cause:** The reader subtracted the controller's wall-clock time from its own.

**Fix:** The record holds the boot id and the monotonic time of the controller's host, and a reader on another host asks the leading controller for the same clock. With another boot id or without an answer, the lag is unknown and the mirror is behind. See [the design](../mirror-lag.md).

**Cost:** `mirror status` asks the controller. After a change of leader, the lag is unknown until the next round, which the standby requests. The mirror's record has the new key `copied_time`.

**Tests:** `LagIsUnknownOnAnotherClockUntilTheRequestedRound` in `tests/simulation/scenarios/mirror_test.cc`, and `test_lag_depends_on_one_monotonic_clock` in `tests/integration/test_mirror.py`.
