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
| 5 µs | 6.6 | 5.9 | 412 (not explained) |

I had expected request slices to be enough. They gain little: delays of milliseconds do not come from
admitting requests. On another thread the same neighbour gave 1.9 ms.

Next guess: urgent cleaning and checkpoints take slices of up to 1 ms. Limiting them to 100 µs while volumes
take turns (`kUrgentSliceFactorMax` of 4 instead of 40; not kept) gave 3.6 and 4.6 ms against 4.9 and 5.9 beside medium writes, but 8.1 and 14.5 against 6.4 and 8.1 beside 1 MiB
writes. Two runs each do not show a gain.

Open: the target is missed, also across threads, and I have no profile of a slow loop iteration. A request's
payload is copied in one piece, which no slice interrupts. Quiet reads beside medium writes take 30 to 46 ms on
either thread in most runs. That load starts about 5 s after the quiet volume's last write, when its own idle
cleaning begins, which is paced by writes only; I have not confirmed that this is the cause.
