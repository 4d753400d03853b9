# N183: The destination of a migration acknowledged a flush beyond the age limit

**Found by** an independent tester (a model), clients part.

**How it showed.** In `fast` mode, with the servers paused, a flush on the destination returned at once although the source's write had been undurable for 10 s. A failure of the source's host then lost it.

**Cause.** The source answered a forwarded flush in `fast` mode without any check.

**Fix.** It waits until it could admit a flush of its own, which includes the age limit and the lease. It closes no epoch.

**Cost.** The destination's flushes wait whenever those of the source would.

**Test.** `tests/regression/test_migration_flush.py::test_fast_flush_waits_beyond_the_age_limit`.
