# N422: A salvage dropped a readable log while its copies were being combined

**Found by:** An independent tester (a model), operator part.

**Symptom:** Of 100 MiB after the last checkpoint, 1% of the blocks were damaged, each on one member. With slow disks or a low repair rate, a salvage copied at most 10 MiB, and reported `log_truncated`.

**Cause:** Recovery gave up after four rounds in which no extent became whole. The extents share the repair rate, and finish together. On disks with 100 ms per operation, the first page of a listing also exceeded the salvage's 10 s.

**Fix:** The reply to `RepairExtent` says whether a repair of the extent is running. A salvage waits while the first repair of any extent runs. An attach keeps its limit, because its failure discards nothing. If every column had a quorum for the fence, the listing gets half of `recovery_timeout`. The tester's slow case then copied everything, in about 3 minutes.

**Cost:** An added RPC field. A salvage of a log without valid copies takes one pass over the damaged extents longer. If disks hang between the fence and the listing, it waits 20 s longer.

**Test:** `test_salvage_waits_for_a_slow_combination_of_damaged_replicas` and `SlowListingTest.SalvageWaitsForMembersThatHaveAnsweredTheFence`.
