# N1362: Failing mirrors delayed all mirrors of their site

**Found by:** An independent tester (a model).

**Symptom:** While eight mirrors of eight volumes exceeded a quota, an unrelated mirror lagged by up to 28 s.

**Cause:** The fix of N1231 charged each attempt to open a standby to the one budget for which all requests of the site wait, and a failing round is repeated every second.

**Fix:** Creating and opening standbys has its own budget, for which nothing else waits. After repeated permanent errors, the receiver returns the last error without opening, for half of the failure's duration or a minute at most.

**Cost:** By arithmetic, a site can write twice as much to etcd, 384 KiB a second. A mirror resumes up to a minute after a permanent error is gone. Openings that fail with transient errors can still delay other openings.

**Tests:** `FailingOpeningsDelayNoOtherMirror` and `PermanentlyFailingOpeningIsRepeatedWithBackoff` in `tests/simulation/scenarios/mirror_test.cc`.
