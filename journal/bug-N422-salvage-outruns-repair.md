# N422: A salvage dropped a readable log while its copies were being combined

**Found by:** An independent tester (a model), operator part.

**Symptom:** Of 100 MiB after the last checkpoint, 1% of the blocks were damaged, each on one member. With slow disks or a low repair rate, a salvage copied at most 10 MiB, and reported `log_truncated`.

**Cause:** Recovery gave up after four rounds in which no extent became whole. The extents share the repair rate, and finish together.

**Fix:** The reply to `RepairExtent` says whether a repair of the extent is running. A salvage waits while the first repair of any extent runs. An attach keeps its limit, because its failure discards nothing.

**Cost:** An added RPC field. A salvage of a log without valid copies takes one pass over the damaged extents longer.

**Test:** `test_salvage_waits_for_a_slow_combination_of_damaged_replicas`.
