# Read workers, and a scan beside writes

## Problem

The volume's thread sent, received, verified and copied every read. A scan of the same volume cut 30,000 writes/s to
22,600, and 16 KiB reads stopped near 40,000/s. In a profile at depth 32, TCP sends took 27% of that thread, most of it
to wake servers, receives 16%, and checksums and copies 7%. For 1 MiB reads, receiving, checksums and copies took 55%.
An aged volume of 128 disks needs about 30 requests for 1 MiB, and each part had five coroutines and a timer.

## Method

16 cores of a 32-vCPU AMD Zen 5 VM whose other cores were compiling, disks on tmpfs, an aged volume of 1 GiB, runs of
1.2 to 2 s. Variants alternated, mostly by a run-time switch on one cluster. Small and sequential reads used six disks,
and the scan 128 disks with cleaning on the servers. Rates of one variant differed by up to 35% between series, so only
figures in one row can be compared.

## Design

| Option | Verdict |
|---|---|
| Checksum and copy on other threads | Leaves the sends and receives, which cost more. Not built |
| The receive thread also takes TCP sockets | Leaves the sends, and read replies still delay the replies to appends. Not built |
| Event loops with connections of their own, which get whole requests | Chosen |

The volume's thread keeps every decision: the map, the choice of a member, health, hedging and repair. A worker gets a
request and where the bytes go. A hedge must not race with it for the output, so the volume's thread
*revokes* the output under a mutex. The worker then returns the raw blocks, and the old path verifies them. So a late
reply still counts, and a corrupt one is still repaired. Reads that end in time need one coroutine per request.

## Each change by itself

| Change | Measure | Without | With | Kept |
|---|---|---|---|---|
| Two workers | 16 KiB reads/s, depth 32 | 44,900, 43,200 | 64,700, 65,700 | yes |
| | 1 MiB reads/s | 1,430 | 2,890 | |
| One worker instead of two | 16 KiB reads/s | 64,700, 65,700 | 55,400, 57,600 | below about 25,000 reads/s |
| | p99.9 of writes beside a scan, ms | 107, 46 | 5.1, 29 | |
| Four workers instead of two | 16 KiB reads/s | 64,700, 65,700 | 59,000, 61,200 | no |
| | 1 MiB reads/s | 2,890 | 3,100 | |
| The loop sends NBD replies of up to 512 KiB itself, instead of 96 | 16 KiB reads/s | 64,700, 65,700 | 78,000, 79,400 | yes |
| Sender threads take them from 16 KiB | The same | 64,700, 65,700 | 72,400, 81,400 | no: one more core |
| 1 MiB of large reads in flight beside heavy writes, instead of 12 (separate series) | Writes/s beside a scan | 26,200, 26,700 | 29,980, 29,980 | yes |
| | The scan, MiB/s | 1,230, 1,200 | 450, 560 | |
| 2 MiB instead of 1 | p99.9 of the writes, ms | 31, 3.6 | 23, 17 | no |
| 512 KiB instead of 1 MiB | The same; the scan fell to 400 MiB/s | 31, 3.6 | 4.1, 2.8 | no |
| The agent polls for a single outstanding read | 16 KiB reads/s, depth 1 | 3,780, 4,140, 3,930 | 3,730, 4,060, 3,890 | no |
| Agent and servers poll for 500 µs | The same | 3,620 | 4,550 | no: 1.4 more cores |
| | Depth 32 | 60,800 | 72,600 | no: 3.8 more cores |

All changes together, against the previous code:

| Measure | Before | After |
|---|---|---|
| Writes/s at a rate of 30,000 beside a scan | 19,900, 21,300, 22,600 | 29,983, 29,995, 29,984 |
| Their p99.9 with the flush, ms; without the scan 0.9 and 1.4 | 1,670, 1,500, 1,210 | 8.1, 2.8, 2.8 |
| The scan, MiB/s | 570, 680, 750 | 510, 660, 640 |
| Writes/s beside 70% reads | 7,900, 8,800, 8,200 | 16,500, 15,000, 16,100 |
| 16 KiB reads/s, depth 32 | 42,500, 42,900, 40,300 | 74,100, 73,100, 73,000 |
| The agent's cores for that | 1.6 | 2.9 |
| 16 KiB reads/s, depth 1 | 3,720, 3,960, 3,960 | 3,780, 4,140, 3,930 |
| 1 MiB reads/s | 1,760, 2,090, 2,320 | 3,160, 3,150, 2,970 |

The first three rows also include changes to the write path that were made in between.

With 0 to 20 ms of jitter, eight reads of 1 MiB needed three round trips under the limit of 3 MiB. With 12 MiB, their
p99.9 was 48 and 42 ms, against 59 and 40 ms for 16 KiB. That run also hedged most requests, because the deadline
followed only the latency of appends. On a slow link this would have doubled a scan's traffic, so hedging now follows
the latency of the reads. While the volume writes at all, the limit stays at 3 MiB, because acknowledgements share the link.

One run of each on the final code (`fec1afb`, 4 s) gave 48 ms for 1 MiB and 88 ms for 16 KiB. The 16 KiB run came first, and
probably paid for the handshakes of the workers' connections through the jitter; 40 ms is the fair comparison. Beside
15,000 writes/s, the longest read at depth 1 took 2.6 ms while a disk stalled and 3.7 ms while a server paused. It was 21 to 41 ms
when hedges waited for the redirect deadline.

## Wrong guesses

- **"Workers alone protect the writes."** They made the scan twice as fast, and it then took the cores. The volume's
  thread was runnable but waiting for 30% of the time. The writes needed the lower limit as well.
- **"More workers are faster."** Each one polls, and gets smaller batches.
- **"A large send belongs on another thread."** At depth 32 the queue crossed 96 KiB back and forth, so the sender
  thread slept and was woken. Always and never were both faster.

## What limits reads now

Microseconds per 16 KiB read at depth 32, from the shares of a profile at 73,000 reads/s:

| Stage | Thread | Cost |
|---|---|---|
| Receive the request, map, choice of member, hand-over | the volume's | 5.3 |
| Send the NBD reply, of which waking the client 1.6 | the volume's | 4.3 |
| TCP sends, with the wake-up of servers | 2 workers | 4.0 |
| Receive, verify, copy | 2 workers | 10 |
| Server loops, including their polling | servers | 30 |
| Kernel workers that read tmpfs | servers | 15 |

No thread is saturated: the volume's thread polls for 26% of its time, and the workers for 45%. The limit is latency.
A read passes through seven queues in 430 µs, and only 32 are in flight.

**At depth 1** a read takes 240 µs, with three wake-ups of a sleeping thread in series: the server, its kernel worker and
the client. The agent works for less than half of that time, and 19% of it is in two or three sends. The target needs
140 µs. With agent and servers polling, two wake-ups and 195 µs remained.

**Reads of 1 MiB** are limited by the one sender of the NBD socket, at 290 µs per MiB: 48% copying, 31% allocating pages
and 12% waking the client. Workers need 480 µs between them, and servers 1,200. A test program that only sent through a
Unix socket reached 3.4, 3.5, 4.0 and 6.2 GB/s.

| Way to avoid that copy | The test program, GB/s | Verdict |
|---|---|---|
| Splice buffers that are reused | 4.8, 5.2, 7.5, 8.4 | Unsafe. NBD has no acknowledgement or checksum, so a client that splices onward would get later content |
| Splice fresh huge pages and unmap them | 1.9, 2.0, 4.3, 12.5 | Safe, but slower than copying in three runs of four. Not built |
