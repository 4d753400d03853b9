# N188: Health stayed `error` after an unreadable range was overwritten

**Found by.** An independent tester (a model), review of the fix of N47.

**Cause.** A write removed only the start or the end of a reported range, so small writes in random order left it reported.

**Fix.** A write splits the range, while the list has fewer than 1,024 entries. A successful read removes its range too.

**Cost.** While the list is not empty, each request scans it.

**Test.** `test_overwrites_in_any_order_end_the_report_of_an_unreadable_range` in `tests/regression/test_damaged_volumes.py`.
