# Why writes waited during a rebuild

## Problem

While a server of Full died and was rebuilt, the main job's p99.9 was 721 and 747 ms on a quiet Zen 3 VM, against a target of 10 ms for the longest write.
Status showed `cleaner_backlog` in 22 of 699 and in 35 of 450 samples, and no other reason. The rebuild took 16 s in both runs.

## Method

Real processes at a quarter of the size did not show it. Their rebuild took 2 s, and on a loaded machine the volume's thread got half of a processor.
So `FullRebuildTest` simulates Full with 1/16 of its sizes and byte rates. A disk's write rate stands for all costs of its server, and the agent's computing takes no time.
Before the fault, the model's garbage (0.94 of the volume) and copies (0.4 per written byte) are close to those of real processes (1.0 and 0.4).

| A disk's rate at the full size, in a first version of the model | Longest write, ms | Rebuilt after, s |
|---|---|---|
| 1,200 MB/s | 0 | 8.5 |
| 850 MB/s | 1,054 | 14 |
| 750 MB/s | 2,043 | 20.5 |

850 MB/s was **fitted** to the real runs. A temporary trace printed the waits by cause, the headroom, each column's free fraction and each disk's utilization.

## Causes

The lost disk's data fits only if the garbage shrinks from 0.94 to about 0.65 of the volume. Meanwhile the disks also store the copies, and are 60 to 100% busy.
Neither credits nor windows held writes back. They waited for the space pacer:

1. **The copies made guests halve their rate.** A disk stated a free fraction of 0 once a copy's demand reached its shared space. With nine targets among eleven disks, that held for every column, 90% of the time.
   The rule for starved writes ([N73](bugs/N73-large-write-starves.md)) then admitted half of what the cleaner freed, although the headroom allowed the full rate and every copy was progressing.
2. **One saturated disk stopped the cleaner.** The fullest disk has the cheapest victims, and receives a copy. Its victims held all four batches. Three disks were 85 to 98% busy and most others below 40%, while the free space ran out.

## Changes

1. A disk states 0 only for a waiting write, or for a copy that is behind its schedule: a quarter of `repair_bytes_per_second`, with a lead of up to 5 s. Otherwise the fraction stays just above 0, so volumes clean as before.
2. While a busy volume's cleaning is urgent, a victim's cost is multiplied by one plus the victims that wait for its column.

`FIRN_FULL_REBUILD_DISK_RATE=850 FIRN_SCENARIO_SEED=N scenario_test --gtest_filter='FullRebuild*'`, seeds 1 to 3:

| | Longest write, ms | Rebuilt after, s |
|---|---|---|
| Before | 456, 716, 1,411 | 14, 15, 16.5 |
| The schedule alone | 6, 1,116, 229 | 15.5, 17, 19 |
| The victims' cost alone | 517, 458, 882 | 13.5, 11.5, 13 |
| Both | 45, 6, 138 | 12.5, 11.5, 15.5 |
| Both, on the fresh seeds 4 to 8 | 25, 18, 4, 48, 9 | 12.5, 12, 13.5, 13.5, 12.5 |

Rejected, in single runs of the first version at 850 MB/s:

| Variant | Longest write, ms | Why not |
|---|---|---|
| No rule for starved writes and copies | 9 | A saturating guest starves large writes and the third copy |
| The rule admits all that the cleaner frees | 592 | By the code, the freeing rate omits extents that overwrites empty |
| A copy's demand grows over 4 s instead of 0.5; also a step of 1/16 of the margin | 104; 345 | Guests are still slowed whenever the shared space is below the step, and cleaning starts later |
| The schedule with a lead of 2 s; at an eighth of the rate limit | 94; 331, against 396 | Within the spread of the seeds. The second cause remained |
| The schedule, and twice the batches and victims in flight | 29 | Doubles the cleaner's memory, and [lengthened the servers' queues](space-policy.md#the-rebuild-on-full-is-bound-by-the-servers) |

## Costs

- Beside guests that use all that their cleaners free, a copy may take four times as long as at its rate limit, plus 5 s, before it slows them. The column has two copies meanwhile.
- Urgent cleaning may select fuller victims. Its write amplification was not measured separately. Cleaning within the allowance, and that of idle volumes, is unchanged.

## What remains

**The target of 10 ms is missed in five of eight seeds.** At the fitted rate the busiest disks are saturated, and the free space still runs out for moments. At 750 MB/s, the first version with both changes had 329 ms.
A copy keeps its share of a disk however far the cleaner is behind, and it also copies garbage. The model omits the volume's thread, which on Zen 3 is 73% busy before the cleaning doubles.

**On real processes the gain is small beside the variation.** On different Zen 3 VMs, the p99.9 was 814 and 1,007 ms afterwards, and 747 ms before; [those runs](release-measurements.md#what-the-runs-showed) show less backpressure, and the same queue.
A later series alternated two commits on one VM, with at most 0.08 cores of steal: `bench/run_targets.py --cluster full --targets rebuild --frontends vhost --duration 15`, which runs for 45 s. The commits also differ in other changes, such as the margin for overwrites.

| Commit | p99.9, ms | Longest write, ms | Rebuild, s |
|---|---|---|---|
| `d1fd1137`, before | 1,517; 856; 805 | 1,516; 859; 809 | 10.7; 23.2; 15.1 |
| `9054c2ff`, after | 130; 382; 755 | 144; 391; 755 | 12.7; 13.7; 16.7 |

In the same rounds, `9054c2ff` took 1,645, 3,062 and 2,092 `durable` commits/s on a volume of 1 GiB. The earlier commit lacks that workload.
