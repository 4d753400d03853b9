# What limited the cleaner during a rebuild

## Problem

After [the changes to the pacing](rebuild-pacing.md), the main job still had a p99.9 of 0.5 to 1.2 s while a server of Full was rebuilt on Zen 3, although neither the volume's thread nor a server was saturated.

## Method

A temporary trace printed, four times a second, the bytes written, compacted and copied through the agent, the garbage, the headroom, the pacer's limit, and what the cleaner waited for.
It ran in `FullRebuildTest`, and on real processes at half the size on a loaded Zen 5 VM.

## Causes

1. **The agent copied the data of columns with a joining member,** because that member lacked the sources of a compaction. On real processes, every interval in which writes fell behind had over 120 MB/s of such copies.
2. **The cleaner waited for its own permits** for 80% of the time. A batch ends with its slowest victim, and four were allowed. The victims of one saturated disk held all 36 permits for victims.
3. **A disk gave cleaning a quarter of the share of the volume's appends,** although each appended byte then needs about 0.65 bytes of cleaning, which are both read and written.
4. **A repair counted as a second user of a disk,** which cut the disk's window from 8 MiB to 512 KiB just when the volume needed most.
5. **A cleaner that is free of these limits oscillates.** The copies lower the allowance to almost nothing, the cleaner saturates the servers, and the durability lag rises to 100 to 200 ms.
   The pacer divides the headroom by 100 ms plus four lags, and 400 to 900 MiB of dead extents wait for a checkpoint that the same queues delay.

## Changes

| Cause | Change |
|---|---|
| 1 | A joining member reads the ranges that it lacks from an active member. An older server declines, and the agent copies as before |
| 2 | A busy volume leaves a victim to a later batch while two wait for its column. Eight batches overlap while most columns compact, each with half the records through the agent |
| 3 | Cleaning has a whole share while less than 1/32 of the disk is free outside the reserve |
| 4 | A repair is no user for a second after a cleaning operation |
| 5 | On scarce space, a fast writer frees at most 1.2 bytes per byte written, unless writes are about to be slowed. The pacer counts dead extents, up to the size of the headroom |

A volume that writes 200 MB/s also compacts from 2 MiB of live data per column on, instead of 64 MiB. On 128 disks, the copies of a volume of 2 GiB had taken 15% of its thread. That gain was not measured separately.

## Measurements

Full at its full size on Zen 3 VMs, 30,000 Zipf writes/s. **Each row is one run, and the hosts varied,** so only large differences count. Times of the rebuild are from the declaration of the loss.

| Variant | Steal, cores | p99.9, ms | Rebuilt after, s |
|---|---|---|---|
| Before, three runs on a quiet VM | | 552, 911, 1,258 | Half after 14 to 15 |
| `server.disk_window=8M` | 1.9 | 1,352 | 7.6 |
| Also twice the batches, victims and requests | 0.05 | 1,223 | 5.4 |
| **All changes,** with 4 applied to every repair | 0.04 | **40** | 10.2 |
| Without 4 | 0.02 | 4,400 | 13.7 |
| Without the limit of 1.2 | 0.37 | 1,426 | Half after 10 |
| A limit of 1.12, and two lags instead of four; 60 ms before the fault | 1.27 | 2,058 | Half after 14 |

The final code, with the write path's new threads, in three successive runs of 20 s on one VM:

| Steal, cores | p99.9 of the first two seconds, before the fault, ms | Server loops, cores | p99.9; longest write, ms | Rebuilt after, s |
|---|---|---|---|---|
| 0.09 | 24, 4.1 | 7.8 | 523; 522 | Half after 11.5, not all after 16 |
| 0.21 | 150, 115 | 7.6 | 1,063; 1,063 | 13.8 |
| 0.02 | 1.4, 3.1 | 6.0 | 17; 21 | 9.6 |

In the slow runs the servers needed 30% more CPU time for the same writes, and the load queued before the fault. Whether the host or the servers' own queues caused that was not traced.

`FullRebuildTest` with a shorter aging and disks of 700 MB/s, seed 1:

| Variant | Scale | Longest write, ms | Rebuilt after, s |
|---|---|---|---|
| Before | 1/16 | 1,550 | 23.5 |
| 2, with six victims per column | 1/16 | 13 | 13.5 |
| Before | 1/32 | 3,472 | 24 |
| 2, with six victims per column | 1/32 | 952 | 21.5 |
| Also 3, at any free space | 1/32 | 250 | 13.5 |
| The same with three victims per column, as chosen; with six, and four requests per column | 1/32 | 289; 180 | 14.5; 14 |

At 750 MB/s and 1/32, changes 1 to 3 gave 100 ms and 10.5 s, and all five 46 ms and 13.5 s. Three victims per column stayed, because with more the cleaner would drop most of a large batch, and scan the map again.

Wrong guesses: that the volume's thread was the limit on Zen 3, and that a faster cleaner alone would help. Changes 2 and 3 without 1 raised the p99.9 on Zen 5 from between 47 and 77 ms to 161 and 357, because the agent copied more.

## What remains

**The target of 10 ms is missed.** The two good runs had peaks of 12 to 41 ms from the joins of the replacements on, which were not traced.
With eleven disks, Full copies 0.7 bytes per byte written for good, so a host that withholds CPU time still forms a queue of seconds.
Change 4 helps only a disk with one writing volume: any other has the small window all the time, and needs one that follows the device's latency.

Not tried: another order of the copy's extents, which already skips deleted ones, and a cheaper selection or scan, which take about 2% of the thread. [Earlier models](cleaning.md#full-has-no-better-policy-either) leave no gain in the choice of victims.
