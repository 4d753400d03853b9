# N1384: Many small volumes wait longer once their cleaning starts

**Status:** fixed with [N1141](N1141-small-volumes-clean-at-once.md), whose test covers it.

**Found by:** a developer (a model), who timed the cluster Crowded after the [changes to the cleaner](../cleaner-concurrency.md).

**How it showed:** `bench/run_targets.py --targets t7-crowded --duration 28` on a quiet machine, alternating. One run of `a6a2dc52` did not start in time. Latencies are those of the worst volume.

| Each run | `a6a2dc52` | `264df046` |
|---|---|---|
| Writes/s, of 4,200 offered, with the final wait | 4,199; 4,089 | 3,952; 4,118; 4,125 |
| p99.9 of write and flush, ms | 14; 27 | 570; 39; 27 |
| p99.9 of reads, ms | 39; 100 | 1,464; 539; 568 |
| p99 durability lag, ms | 21; 70 | 710; 230; 230 |
| Write amplification | 1.14; 1.30 | 1.40; 1.35; 1.37 |
| Stored bytes per live byte at the end | 3.2; 2.6 | 2.5; 2.4; 2.3 |
| Cores, agent + servers | 1.1 + 1.7; 1.2 + 1.8 | 1.4 + 2.0 in each |

32 volumes of 300 writes/s were about equal in the same series: a p99.9 of 1.8 to 2.3 ms against 1.9 to 2.4, on 1.2 + 2.1 cores against 1.1 + 2.0. Fleet was not run.

**Suspected cause, not traced:** All volumes begin to clean at once (N1141). Each now has eight batches in flight instead of four, and a disk that is short of space gives cleaning a full share, so reads and appends queue behind it.
The new version also cleaned more within the run, so the two may be in different phases.

**After that fix,** with the same command on a quiet Zen 3, alternating:

| Each run | `b6990dc1` | `e18b84b6` |
|---|---|---|
| p99.9 of reads, ms | 569; 799; 94 | 48; 36; 49 |
| p99.9 of write and flush, ms | 31; 62; 25 | 29; 21; 22 |
| p99 durability lag, ms | 250; 220; 21 | 21; 22; 21 |
| Write amplification | 1.36; 1.37; 1.14 | 1.18 in each |
