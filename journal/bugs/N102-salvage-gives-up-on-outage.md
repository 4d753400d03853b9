# N102: A short outage during a salvage turned intact data into zeros

**Found by:** An independent tester (a model), operator part.

**Symptom:** The servers restarted during a salvage. Nearly the whole volume was reported as unreadable, with status 0.

**Cause:** The reader of a salvage gave a member up at its first `Unavailable`.

**Fix:** It gives a member up only after that has been unreachable for 30 s.

**Cost:** A salvage of damaged blocks beside a dead disk waits up to 30 s, once.

**Test:** `test_salvage_waits_for_servers_that_restart` in `tests/regression/test_damaged_volumes.py`.
