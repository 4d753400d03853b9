# N1124: aliased writes and freed memory came on top of `agent.memory_limit`

**Found by:** an independent tester (a model).

**How it showed.** 512 vhost-user-blk writes of 4 GiB, whose buffers alias each other, added 150 to 190 MB. With large requests, the allocator kept up to 230 MiB of freed memory.

**Cause.** Such a write starts 128 parts at once, and counted as one of the 512 requests in flight. jemalloc keeps free ranges between used ones for 10 s.

**Fix.** Each part counts as a request. A thread of the agent reads the resident size ten times a second, and purges the allocator while that exceeds the limit by 64 MiB.
A shorter `dirty_decay_ms` lost, because every burst of every daemon would pay page faults: with 8 volumes, the peak fell from 360 MiB to 302 at 1,000 and to 285 at 0.

Peak resident MiB of an agent with 8 threads, 16 volumes and a limit of 256 MiB, for which T10 allows 415. Each load is one closed loop of fio through NBD for 8 s, on three disks of 1.5 GiB and a loaded machine:

| Load of each volume | Before | After |
|---|---|---|
| Writes of 32 MiB, depth 2 | 296 | 290 |
| Reads of 1 to 32 MiB, depth 3 | 393 | 330 |
| Reads and writes of 64 KiB to 7 MiB, depth 16 | 379 | 326 |
| Reads and writes of 1 to 32 MiB, depth 3 | 343 | 323 |
| Writes of 16 KiB, depth 128 | 297 | 283 |

**Cost.** Ten wake-ups a second, and page faults while the agent is above the limit. Unevictable tables still come on top of it.

**Test.** `test_aliased_writes_take_bounded_memory` in `tests/regression/test_vhost_user_memory.py`, and the last test in `tests/regression/test_transfer_memory.py`.
