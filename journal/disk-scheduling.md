# Sharing a disk between volumes

## Problem

A server passed every request to the device at once. One writer may have 16 MiB outstanding per disk, so a
neighbour's 16 KiB read waited behind all of it: 8 ms on a device of 2 GB/s. Repair and scrubs slept up to
10 ms per chunk while any foreground request existed, and compaction was not ranked at all.

## Options

| Option | Verdict |
|---|---|
| `ioprio` on each request, with a kernel scheduler | Not built. It has classes but no volumes, and NVMe devices usually run without a scheduler |
| Strict priority of foreground I/O | Not built. A saturating volume would starve its own compaction, which times out and abandons an extent, and would stop repair |
| One fixed window | A small one splits the 1 MiB entries of a sole volume for no gain, and a large one isolates nothing |
| Start-time fair queuing, with a window that depends on whether the disk is shared | Chosen |

A small window costs a busy volume little in a large cluster: over 128 disks, 1.2 GB/s is 30 MB/s per disk.

Even at the head of the queue, a quiet volume would wait for one piece to finish and then behind the others
in the device. So small flows pass the queue. They have a separate window, because enough of them could
otherwise occupy the device for good.

## What went wrong

The first version forgot a flow when its last operation ended. A hundred volumes at depth 1 then always arrived
with the current virtual time as their tag, virtual time stood still, and repair got no bytes at all. The unit
test with a bandwidth-limited model device found that. Flows now keep their tags while there is a backlog.

## Measurements

Six servers with one tmpfs disk each, every disk throttled to 400 MB/s by the fault wrapper. One agent's volume
writes at depth 32. Another agent's `durable` volume commits 1,000 writes/s of 16 KiB. Three alternating runs of 2 s,
on a machine with a load average of about 80, which sets the tail of the runs alone. Latencies are in ms.

| `server.disk_window` | Median alone | Median beside | p99.9 alone | p99.9 beside | Busy writes/s |
|---|---|---|---|---|---|
| 0 | 0.7, 0.9, 0.8 | 77, 178, 55 | 13, 26, 22 | 178, 445, 197 | 16,563, 17,644, 17,118 |
| 512 KiB | 0.6, 1.1, 1.9 | 3.3, 3.1, 3.3 | 8, 9, 13 | 15, 16, 23 | 16,970, 16,897, 16,349 |

The p99.9 rises 1.7 to 1.8 times, but the median 1.7 to 5.6 times, so **a quiet machine would probably miss the target of 2x**
on disks this slow: one window takes 1.3 ms there. On the unit test's model of a 2 GB/s device, the bound is 0.35 ms against
0.09 ms alone. A tighter bound needs a smaller window, which idles the device between operations.

**The window costs throughput on a device with a high latency.** With all six disks on one virtual disk that other jobs
also used (reads took 3 to 9 ms), a sole volume wrote 7,014 writes/s with the window and 6,849 without (medians of seven
alternating runs). Beside a reading neighbour it fell to 3,130, 5,252 and 3,513 against 7,297, 6,844 and 7,052, while
the neighbour's median went from 12 to 14 ms down to 3 to 5 ms. A window that follows the device's latency was not built.

Durable commits at depth 1 had a p99.9 of 19 to 28 ms on a virtual disk while the same volume's cleaner caught up. The
small window therefore also applies while the last foreground operation passed the queue. The model shows the bound.
On the real disk, which other jobs also used, five alternating runs showed no difference (median p99.9 15 against 13 ms).

## Server memory

A server keeps the same state for an extent of any size, so 120,051 extents of 64 KiB stand for 1.007 TB in
extents of 8 MiB: `firn dev up --servers 3 --disks-per-server 1 --disk-size 16G --set server.extent_blocks=16`,
then four volumes of 1792 MiB were filled. Figures are the ranges over the three servers, in MB.

| | Empty | 0.25 TB | 0.5 TB | 0.75 TB | 1 TB | After a restart |
|---|---|---|---|---|---|---|
| Heap (`RssAnon`) | 6 | 30 to 37 | 42 to 50 | 51 to 56 | 54 to 60 | 64 to 69 |
| Peak with program text (`VmHWM`) | 27 | 55 to 58 | 64 to 70 | 72 to 77 | 79 to 82 | 108 to 112 |

The first quarter includes the I/O buffer pool, at most 32 MiB per thread. The peak of a restart is the replay
of the journal, 81 to 86 MB above an empty server.

## A quiet volume during a rebuild

The first figures, 2.1 to 3.3x, rested on six requests per run. With 30,000 requests per run the ratios are below 2
([The report](fleet-measurements.md#neighbours)), without a change to repair. Single runs still exceed it. An earlier series of that size gave 1.9x for reads
(0.8, 0.6 and 0.5 ms against 2.1, 1.2 and 1.0) and 1.3x for durable writes (4.2, 2.9 and 4.2 against 5.4, 5.0 and 26).

The benchmark runs `firn status` and `firn disk list` throughout a rebuild, on the cluster's cores. Those commands alone
(`--busy commands`) gave 1.2x for reads and 3.8x for durable writes, in a series where rebuilds gave 1.9x and 1.2x. In a scheduler
trace of a rebuild, most waits for a core above 0.7 ms were behind etcd or one of those commands, and lasted up to 4.5 ms.

Repair in chunks of 256 KiB instead of 1 MiB showed no gain (48 disks on six servers, two runs of 2.5 s each): p99.9 of reads
was 1.3 and 1.6 ms against 1.0 and 5.1, and of durable writes 4.7 and 23 ms against 5.4 and 11.
