# When writes outrun the cleaner

## Pauses of half a second on saturated disks

T4 on disk had a p99.9 of about 500 ms, four times that of Vitastor.

**Wrong guess: the limit on undurable bytes**, because 256 MB take about that long. The status samples showed steady progress at that limit.
The pauses began when the 1 GiB volume reached its space bound, and ended when the undurable bytes were zero. Cleaning and the checkpoint that frees
its victims had waited behind all of those bytes. Then the writes filled the queues again.

The allowed undurable bytes now fall as the volume crosses the margin between its space target and its bound. With `x` as the share of the margin that is left,
in three alternating rounds of 10 s (the last row in two later rounds of 8 s):

| Share of the undurable limit | Writes/s | p99.9, ms | Write amplification |
|---|---|---|---|
| 1, as before | 21,846, 17,913, 16,215 | 306, 361, 415 | 1.16 |
| `x` | 17,541, 17,874, 15,562 | 74, 74, 88 | 1.18 |
| `x^2` | 16,914, 13,288, 14,273 | 66, 90, 82 | 1.21 |
| `x^4` | 17,109, 13,353, 13,875 | 55, 84, 66 | 1.26 |
| **`min(1, 2x)`** | 16,114, 14,764, beside 15,552, 15,778 for `x` | 88, 86 | 1.18 |

A steeper curve keeps less garbage, so the cleaner copies more. On tmpfs, `x` cost about 5% of T4's rate on a 2 GiB volume, which uses the first half of the margin.
So `2x` was chosen. Without undurable bytes the rule equals the old one, and cannot add a deadlock.

## A small volume under jitter had a quarter of its rate

T5 had only run on 8 GiB. A volume with less than 2.7 GiB of live data on 43 columns cleans through the agent, which had 16 records
of 256 KiB in flight. Each needs two round trips. One run of 6 s per row, on a 2 GiB volume with 0 to 20 ms of jitter:

| Records in flight | Writes/s of 30,000 | 1 MiB writes, MB/s | Their p99.9, ms |
|---|---|---|---|
| 16, without the change above | 7,681 | 364 | 2,060 |
| 16 | 8,797 | 374 | 1,828 |
| 64 | 24,644 | 1,000 | 470 |
| 128 | 29,261 | 1,374 | 136 |

On saturated disks more records only lengthen the queues, and latency is high there too.

| More than 16 records for a lagging cleaner | T4 on disk: p99.9, ms | Write amplification |
|---|---|---|
| Never | 88, 86 | 1.18 |
| Always 64 | 168, 116 | 1.25 |
| One per 0.2 ms of append latency, up to 160, unless that latency exceeds 50 ms | 157, 145, 203 | 1.25 |
| **Likewise up to 128, unless the durability lag exceeds 100 ms** | 111, 100, 95 | 1.21 |

The third probably failed because the limit on outstanding bytes per disk keeps append latency below 50 ms, while the queue forms in the agent.

## Both changes, and their cost

Commits 42f157c and 36c7780 alternated on a 32-vCPU AMD Zen 3 VM, in runs of 10 s. The newer one also has [another buffer pool](server-memory-growth.md).

| | Before | After |
|---|---|---|
| T4 on disk, 1 GiB: writes/s | 23,029, 22,582, 22,212 | **20,111, 19,721, 20,748** |
| Its p99.9, ms | 252, 277, 277 | 67, 68, 74 |
| T4 on tmpfs, 2 GiB: writes/s | 37,894, 48,716, 44,668 | 48,524, 46,707, 45,233 |
| Its longest write, ms | 101, 19, 8 | 6, 4, 6 |
| T1 with jitter, 2 GiB: writes/s | 7,959, 8,030, 7,970 | 26,335, 25,633, 26,359 |
| 1 MiB writes with jitter, 2 GiB: MB/s | 369, 349, 335 | 1,272, 1,276, 1,325 |

**A small volume loses 11% of its rate on saturated disks**, for pauses that are a quarter as long. That moves T4 on disk further from its target, but tail latency
is the figure that matters most. A 500 GB volume has a margin of 125 GB, so it is slowed only after its cleaner has fallen 62 GB behind.

## Two faults that the independent check found

**Writes could wait for a bound that nothing could reach** (seed 1090335066). Padding kept a tiny volume above its bound, and the cleaner had no victim. Dead bytes counted
as coming progress, but a short append queue made each checkpoint abandon another extent. Without victims, writes now wait only if deleting the dead bytes would end the excess.
Applying that rule whenever no pass runs would admit writes between all passes.

**Deleting a snapshot could slow writes**, from reading the code. Its released bytes were exempt only until the volume was within its bound, which is where the new limit is zero. They now stay exempt until
half of the margin is free.

Sixteen small scenarios with short append queues passed without the first fix, so none was kept. The tests replay the seed instead, which
reaches that state only while the simulated timing stays the same. The second fix has no test.
