# N530: Flushes without writes passed the rate limits

**Found by:** An independent tester (a model).

**Symptom:** A volume with `--iops-limit 100` appended a block to three disks for each of thousands of flushes per second, and `firn top` showed it as idle.

**Cause:** Every flush is logged, because it closes an epoch, and every flush was free.

**Fix:** Only the first flush after a write or trim is free; the others have a bucket of their own with the same rate. The first version put them into the common bucket, where they waited behind throttled reads. `top` shows and ranks by flushes. Closing no epoch would have changed the documented numbering, and logging such flushes lazily still costs 31 bytes for each.

**Cost:** None for a guest that flushes less often than its limit.

**Test:** `test_flushes_without_a_write_count_as_requests` in `tests/integration/test_rate_limits.py`.
