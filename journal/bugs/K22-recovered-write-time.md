# K22: `recovered_write_time` was earlier than a write that survived

**Found by** the developers (models), who had already recorded it.

**Cause.** The write buffer has no times, so writes that a restarted agent logged again kept the time of the last write before them.

**Fix.** They get the time of the resume. No write is acknowledged between the crash and the resume, so it bounds the same writes.

**Cost.** After such a restart the time can be later than the last write, by the length of the outage.

**Test.** `tests/regression/test_recovered_epoch.py::test_recovered_write_time_covers_a_write_that_a_restart_logs_again`.
