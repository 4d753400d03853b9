# Reads beside the volume's thread

## Problem

Beside 30,000 writes/s, 13,000 reads/s raised the agent from 1.8 to 3.3 cores, and queues of 36 ms formed ([time budget](time-budget.md)). Reads shared their
connections with appends of 1 MiB, each reply was copied twice, and the I/O threads polled. [Migrating streams](stream-offload.md) were also about to be deleted,
which would have left all decryption of replies to the volume's thread.

## Method

Full at a quarter of its size, through vhost-user-blk, on 18 cores of a 32-vCPU Zen 5 VM whose other cores were compiling. Runs of 3 or 4 s. Compilers share the
caches, so a write cost the volume's thread 23 µs instead of the quiet machine's 16. Compare only figures of one row.

## Where the long queues came from

| Guess | Test | Result |
|---|---|---|
| Reads wait behind appends in a socket | Connections of their own | The queues remained |
| Pacing, because reads slow the cleaner | 60 samples of `backpressure_reason` during queues of up to 465 ms | All empty |
| The client's 32 slots fill with slow reads | 256 slots | Worse: the rate fell to 28,000 writes/s |
| The volume's thread is saturated | Its profile | Yes. It polled for 30% of its time without reads, and for 2% with them |

A thread at 98% drains any pause slowly. Saturation also feeds itself: the client sleeps only while all its slots are in use, and then each batch of completions costs the thread an
inter-processor interrupt, 12 µs in this VM. That share rose from 4% to 10% of the thread.

## Design

| Option | Verdict |
|---|---|
| Lookups on other threads too | Needs a concurrent map and index of pending writes, and a lookup is under 2 µs. Not built |
| Jobs that only decrypt and verify | Leaves the system calls and the wake-ups of servers, which are half of the cost. Not built |
| Threads with connections of their own, which get whole requests | Chosen. It is the design of [read workers](read-workers.md) again, without polling and with a direct copy |

- A worker verifies each block and then copies it to the guest's pages. The volume's thread checks the lease, logs the pages as dirty and completes the request.
- A light load stays on the volume's thread, because a hand-off adds two wake-ups of 30 to 45 µs. The workers are used for 50 ms after about five requests in flight, or after an append of 128 KiB.
- No read waits for a handshake: it uses an open connection while a probe opens the worker's.
- A further worker is used only while the previous one has about 15 small requests more. Each server stays with its worker, so that requests share their sends.
- Reads now pass appends, so their latency no longer enters the stall timeout while appends are slower.

## Results

| | Commit 0d25320 | Workers and one copy | With jobs instead of migrating streams, and polling for a lone read |
|---|---|---|---|
| 16 KiB reads/s at depth 32; cores of agent + servers | 59,300; 3.1 + 4.9 | 58,800; 1.8 + 3.7 | 79,200; 2.6 + 5.4 |
| 16 KiB reads/s at depth 1 | 3,600 with a profiler attached; 4,400 on the quiet machine | 4,900 to 5,600 | 6,400 |
| 1 MiB reads/s | Not measured in this series | 4,800 | 6,200 |
| The agent's cores beside the writes | 3.25 on the quiet machine | | 1.91 to 1.95, against 1.35 without reads |

The first two columns ran under a profiler, and the second beside another job. A read of 38 kB now costs a worker 46 µs, in about two requests: a third for sending, half of that to wake the server.

## Hedging under a heavy load

With more than 256 KiB in flight, a read was hedged only at the redirect deadline of 20 ms or more. The mixed job and a queue of 32 small reads are both above that size.
Such a read is now hedged after twice the usual delay, within a budget of 2 MiB plus 1/32 of the bytes read. Without the factor of two, the ordinary slowest 6% would use up the budget.
The delay is at most eight medians: in the simulator, the hedged reads of four pauses in a row otherwise raised it above 10 ms for 2 of 12 seeds.

## On the server

A read passed a disk's queue only while its volume had at most 128 KiB outstanding, appends included, so the reads of a busy writer waited for its whole backlog. Reads now count by themselves.

While one server paused for 2 s and another was killed, the longest read took 5.6 ms at depth 32 and 1.9 ms at depth 1, in one run of 5 s each.

## What remains

The mixed job's p99.9 was 10 to 50 ms on this loaded machine, where the writes alone had 6 to 24 ms, so its target is not shown. On a Zen 3 VM it ran at 28,600 writes/s, against 24,600 for commit 0d25320,
with the volume's thread still saturated. A read costs that thread about 10 µs. The largest parts are waking a worker (3.4% of the thread), hedges, the copy of buffered data and the index of pending writes (1 to 2% each).
Leaving a worker with requests in flight to be woken by its next reply could save most of the first; that was not built.
