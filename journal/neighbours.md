# Rate limits and fairness at the agent

## Problem

Volumes are placed on agent threads by a hash of their name, so a quiet volume can share a thread with one
at full speed. They then share the event loop, one connection per server, and the health record and
16 MiB limit of each disk. Target: the quiet volume's p99.9 rises by at most 2x.

## Rate limits

Two leaky buckets per dimension: one drains at the limit and holds the burst, the other bounds the rate
during a burst. A request starts while neither is over its capacity and is charged in full, so 32 MiB
passes any limit. Limits act in the endpoint, in one FIFO before the volume: that keeps the write order,
and a throttled volume is not a health problem. An unlimited volume that is alone on its thread pays one
virtual call and a few tests, and reads no clock.

## Shared queues

In the simulator, with connections of about 60 MB/s, a quiet volume's requests took 4.6 ms alone and over
1 s (the test's cut-off) beside a saturating writer. I had expected a queueing delay; it was closer to
starvation, presumably because the neighbour's queued appends also made every disk count as slow or full.

| Option | Verdict |
|---|---|
| Exempt small volumes from the per-disk limit | Leaves them behind megabytes in the TCP stream. Not built |
| Limit the busy volume's bytes in flight | One 1 MiB entry takes 17 ms on such a link, and any fixed limit caps throughput under jitter. Not built |
| A second connection for volumes with a backlog, with health kept per lane | Chosen: 4.7 ms. It exists only while a volume with 2 MiB outstanding shares its thread |

Appends to one extent stay in one lane while any is outstanding, because disks refuse reordered appends.

## Thread time

Deficit round robin over estimated costs, so that the simulator takes the same turns. Single runs of 2 s
on an idle 32-core VM, p99.9 of a quiet write plus flush in ms; alone it was 1.4 to 2.3:

| Slice | Beside 16 to 64 KiB writes | 4 KiB | 1 MiB |
|---|---|---|---|
| none | 5.2 | 4.9 | 9.7 |
| 20 µs (two runs) | 4.0, 4.5 | 4.3, 3.5 | 9.7, 14.0 |
| 5 µs | 6.6 | 5.9 | 412 (see below) |

I had expected request slices to be enough. They gain little: delays of milliseconds do not come from
admitting requests. On another thread the same neighbour gave 1.9 ms.

Next guess: urgent cleaning and checkpoints take slices of up to 1 ms. Limiting them to 100 µs while volumes
take turns (`kUrgentSliceFactorMax` of 4 instead of 40; not kept) gave 3.6 and 4.6 ms against 4.9 and 5.9 beside medium writes, but 8.1 and 14.5 against 6.4 and 8.1 beside 1 MiB
writes. Two runs each do not show a gain.

## Where the slow requests wait

Method: a temporary build logged every loop phase above 300 µs and every small disk request above 700 µs, and
`perf record -k CLOCK_MONOTONIC -g` sampled the agent at 3 kHz. Samples were matched to the long phases by
time. The host had a load average of 80 on 32 cores, so the durations in this section show only proportions.

| Cause | Evidence | Change |
|---|---|---|
| 5 s after its last write, a volume released its whole write buffer in one loop iteration | Phases of 19 and 21 ms, with 108 of 109 samples in `fallocate`; once on each agent thread | 64 KiB every 250 µs. No such phase in the next profile |
| jemalloc returned free pages inside `malloc` and `free` | Phases of 2 to 5 ms in `madvise`, under `zap_vma_range` and TLB flushes | `background_thread:true`. None among the longest phases afterwards |
| The request gate throttled the quiet volume | Beside 1 MiB writes, an iteration took about 1 ms. A slice of 20 µs admits 2.5 writes with their flushes, and 3 arrive per ms | Credit of 1/16 of the elapsed time, up to 100 µs. Median 6.9 ms before and 3.5 ms after, one run each; unchanged at 2 ms beside medium writes |
| The benchmark's disks were too small for a space grant, so `fast` writes waited until they were stored | With three volumes, the median write and flush alone took 1.3 ms on disks of 256 MiB, and 0.2 ms on 4 GiB | The benchmark uses sparse disks of 4 GiB. It had 320 MiB and two volumes, where I did not check the grants |

The first cause explains quiet reads of 30 to 46 ms on either thread: that load began about 5 s after the
quiet volume was filled. The earlier guess, its idle cleaning, had the right timer and the wrong work. It was a
real fault, because any volume that went idle stalled its whole thread. The third probably explains the 412 ms with slices of 5 µs.

What remains on a shared thread is the length of an iteration. About half of it is `io_uring_enter`, which runs
the TCP sends to all servers and, on loopback, their receive path. The rest copies and checksums payloads. A
write with its flush, or a read, needs several iterations. Shorter slices cannot change that. Not built: moving a
saturating volume to a thread of its own, which needs a handover between threads.

Not changed: a buffer above its share of the memory limit is still released in one call. Single phases of 7 ms
were in the kernel, freeing the socket buffers of an NBD connection.

## Results

On an idle VM of 32 cores, in runs of 2 s, the stalls of 30 to 46 ms were gone, and the target was still missed. In ms:

| Quiet load | Thread | Alone | Beside 16 to 64 KiB writes | Beside 1 MiB writes |
|---|---|---|---|---|
| Write and flush | same | 2.7, 0.6, 2.6 | 4.3, 4.1, 3.3 (1.6x) | 6.6, 8.1, 4.7 (2.6x) |
| Read | same | 0.9, 0.7, 2.0 | 4.7, 4.9, 5.2 (5.2x) | 10.9, 5.0, 5.9 (6.3x) |
| Write and flush | other | 0.5, 0.5 | 1.2, 1.6 (3.0x) | 2.0, 1.8 (4.1x) |
| Read | other | 2.7, 0.9 | 4.7, 3.0 (2.2x) | 3.0, 4.5 (2.1x) |

One run there without the three changes, on the same thread and 4 GiB disks, gave
these p99.9 in ms:

| Quiet load | Alone | Beside 16 to 64 KiB writes | Beside 1 MiB writes |
|---|---|---|---|
| Write and flush | 0.4 | 2.3 | 5.0 |
| Read | 1.3 | 3.2 | 29.4 |

So that comparison shows only the removal of the long stall; beside medium writes, the single old run was better than all
three new ones. The busy volume made 23,500 and 25,500 medium writes per second before and 22,300 and 25,500 after; of 1 MiB,
1,253 and 1,030 before and 1,083 and 1,055 after.

To decide on the gate's credit, I alternated builds that differed only in it, on the loaded host at raised
priority. The quiet load was write and flush on the same thread:

| Neighbour | p99.9 in ms, without | With | Neighbour's writes per second, without | With |
|---|---|---|---|---|
| 16 to 64 KiB | 12.6, 11.1, 4.1 | 11.3, 10.4, 4.9 | 14,200, 14,400, 22,000 | 15,500, 16,300, 29,800 |
| 1 MiB | 16.1, 16.6, 12.7 | 12.2, 12.6, 6.9 | 1,295, 898, 1,362 | 930, 1,161, 1,533 |

It helps beside 1 MiB writes and is within the noise otherwise; the halved median of the first comparison did not recur. Kept.

Open: the 2 to 4x across threads, and the 2 to 3x during rebuilds, have no profile from an idle machine. All processes
share 32 cores there, and the loaded host's scheduling hid delays of that size.

## Waiting for a core

The next series had 16 cores of a VM whose other 16 were compiling; [The report](fleet-measurements.md#neighbours) has its figures.
A quiet volume on *another* thread did worse than one on the same thread, where the gate slows the neighbour. Scheduler
statistics showed why. The agent's two loops were runnable but waiting for 0.3 to 0.5 s per second, and the servers' loops for
2 to 4 s per second.

As a control, the busy volume ran on a second cluster, which shares nothing with the quiet one but the cores. Runs alternated,
with 9,000 requests each. The quiet volume's p99.9 in ms:

| Quiet load | Neighbour on another thread | On another cluster |
|---|---|---|
| Write and flush | 12.7, 12.8, 14.8 | 16.1, 6.0, 5.1 |
| Read | 17.8, 11.7, 23.1 | 13.0, 10.1, 14.0 |

So Firn's own queues add 1.4x to 2.2x there, and no change to them could meet the target on that machine. These were tried, in
two runs of 4,500 requests each unless one is shown, beside 16 to 64 KiB writes:

| Change | Quiet load | p99.9 in ms, without | With | Kept |
|---|---|---|---|---|
| Agent and servers on 8 cores each (one run) | Write and flush, same thread | 5.6 | 2.5 | A control |
| | Write and flush, other thread | 4.4 | 1.8 | |
| | Read, other thread; the servers' cores were then saturated | 7.7 | 29 | |
| Scheduler slices of 100 µs for agent and servers | Read, other thread | 9.3, 10.9 | 5.4, 6.7 | no |
| | Write and flush, same thread | 4.6, 4.8 | 3.3, 6.0 | |
| The agent at nice -10 | Read, other thread | 9.3, 10.9 | 10.5, 11.5 | no |
| Hedging a light load's slowest 6% of reads | Read, other thread | 8.3, 6.1 | 6.2, 10.2 | yes |
| | Read, same thread | 8.7, 5.4 | 9.8, 7.3 | |

Short slices helped one of three loads, also slowed the neighbour there, and need Linux 6.12.

I expected hedging to remove the servers' share of the tail. It showed no gain, because the agent and the client wait for a core
too. It stays because a stalled disk or server no longer costs a small read the redirect deadline of 20 ms (`HedgingTest`), and because the same
estimate stops the duplication of every read on a slow link. A review found that reads of unwritten sectors drove the estimate to zero.

On a shared thread, a profile at 10 kHz attributed the phases above 0.7 ms beside 1 MiB writes to the checksum and copy of one
write, to joining a request that spans receive blocks, and to cleaning. Removing them needs a
volume that can move to another thread. That is still not built.
