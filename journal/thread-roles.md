# One thread acknowledges, and others carry the bytes

## Problem

At 30,000 writes/s the typical write took 20 µs and the volume's thread was half idle, yet the p99.9 of write and flush was 3 to 6 ms
([time budget](time-budget.md)). A neighbour's detach stopped the thread for tens of milliseconds.

## Method

The cluster Full at a quarter of its size, on 18 cores of a 32-vCPU Zen 5 VM, in runs of 3 s. The other cores were compiling, which halves a thread's speed
and moves rates by 20% between runs. So the evidence is traces and shares of profiles: scheduler switches, and a temporary log of every task that ran
for over 25 µs. "Quiet" figures are single runs of 8 s at full size, on a Zen 3 VM without other work.

## Why the thread paused

| Cause | Evidence | Change | Gain by itself |
|---|---|---|---|
| The kernel queued a woken I/O thread on the volume's processor, although half of the processors were idle. The polling loop then yielded to it | 185 of 251 preemptions above 150 µs, of up to 2.4 ms | A helper's affinity excludes its waker's processor | No such preemption among the 122 that remained |
| A small send on loopback woke a server on that processor | 77 of those 122, and 16% of the thread's time | While a loop streams entries, its small TCP sends share the entry's wake-up | With the next row: p99.9 from 10 ms to 1.5 ms, and 0.4 to 3 ms on another cluster |
| `recv` waited for the socket's lock while another thread was in `sendmsg`. The first row's change introduced this | 737 uninterruptible sleeps, 61 ms in 3 s. The lock is inferred, not traced | Wait for readability, then for the job, then receive | See above |
| The last `munmap` or `unlink` of a write buffer freed its pages | Longest write beside a detach of 128 MB: 47, 49 ms | Memory threads do both | 0.42, 0.45 ms |
| After a stall, the watermark passed all entries in one step | By reading the code | Steps of about one entry | Not measured alone |
| An iteration ran all ready tasks before it looked at the guest | Likewise | Guest queues are polled between tasks | Not measured alone |
| An idle buffer gave up its memory after a minute | First 100 ms of a new volume: 2.6 to 3.6 ms, against 0.4 with a grown buffer | It keeps 32 MiB, within a budget | Not measured alone |
| After 30 s without writes, the servers had closed their relay connections, and a burst used up its credit during the handshakes | Longest write after 12 and 25 s of idling: 0.7, 0.5 ms. After 36 to 78 s: 8 to 21 ms, with a wait for credit in all three traced runs | Such connections are pinged for an hour | A wait for credit in one of three traced runs. Preemptions by compilers hid the latency: 3 to 18 ms in five runs |

Afterwards the longest regular steps are 60 to 160 µs: a batch of requests, the cleaner's selection and a wake-up.
On this VM, waking a sleeping processor costs the waker 10 to 60 µs, and rarely 400.

| Write and flush, p99.9 in ms | Before | After |
|---|---|---|
| Busy machine | 5.7 | 1.5; with servers on other cores 0.40, 3.0 |
| Quiet | 4.1 | 2.4, 3.8; with servers on other cores 1.1, 2.8. Calm seconds have 0.4 to 0.6 |
| Quiet, a server pauses and another dies | | 4.9 at the full rate; longest 5.6 |

In the quiet runs the load generator itself issued requests up to 0.2 to 1.9 ms late at its p99.9. **The target of 0.5 ms is not met reliably.**

## A second thread for acknowledgements

| Option | Cores at 30,000 writes/s | Verdict |
|---|---|---|
| A thread that only admits, copies and replies | It polls, 1.0; the log, map and cleaner, about 0.3; sends, 0.5 | Not built. It exceeds 1.5 cores, costs light volumes a wake-up, and removes none of the first four causes |
| One thread decides and copies; helpers have fixed roles | 1.4 measured, against 1.66 | Chosen |

The write buffer's format and its order of stores are therefore unchanged. The price is the peak, which stays that of one thread.

## Sends as jobs, instead of moving streams

[Moving streams](stream-offload.md) needed utilization samples, and moved them when a burst had already begun. Now a stream always receives on its own loop.
Its send queue is written either there or by a job, which encrypts 256 KiB at a time into its stack. The sending threads take 0.37 cores instead of 0.76,
and 0.50 with the small sends. One pool serves all threads of the agent, and its threads wake each other.

One prefaulted pool of write buffers was not built: tmpfs cannot move pages between files, so it needs a new format, and an owner for each segment that survives a crash.
A volume that has never had a burst therefore still pays for its first one.

## The peak

Shares of the saturated thread, at 45,000 writes/s:

| Copy, checksum and test for zeros | RPC and log entries | Queue, admission and clock | Interrupts and wake-ups | Map | Cleaner and checkpoints | Other |
|---|---|---|---|---|---|---|
| 28% | 17% | 17% | 12% | 4% | 9% | 13% |

| Change | Result | Kept |
|---|---|---|
| All of the above | Quiet: 34,100 to 40,200 writes/s | yes |
| Load each line once, and store it to both the private copy and the buffer | 36 KiB alone: 3.3 to 1.9 µs, and 6.3 to 5.7 under contention | yes |
| The same with AVX2 | 1.5 and 5.0 µs | no: needs a dispatch |
| Prefetch map fragments four changes ahead | Map and remap, from 7.2% to 4.8% of the thread | yes |
| Prefetch the next three requests of a queue | Within the noise: 4 KiB writes 169,000 to 237,000/s, against 165,000 to 230,000 | yes |
| Non-temporal prefetch of the source, to keep the L2 cache | No change in a microbenchmark | no |
| No `sfence` per write | 0.05 µs | no |
| Huge pages for the heap | Within the noise | no |
| `eventfd_write` instead of `io_submit` | Not built: nine tenths of that call are the wake-up itself | |

**100,000 writes/s is out of reach for this design.** No part exceeds a third, so the next step is to copy on other threads, which [staged writes](staged-writes.md) now do.

## NBD

Its socket now stays on the volume's thread, where receives take 27% and replies 11%. On the busy machine the agent uses 1.5 cores instead of 2.6 at 30,000 writes/s,
but the peak fell from about 37,000 to 34,000/s, and that of 4 KiB writes from about 190,000 to 170,000. On quiet Zen 3 it was 28,400/s, before the last three kept changes.

The commit "Receive an NBD client's backlog on another thread" reads ahead into a ring buffer in a job. The copy out of that ring took 13% and the write's own copy grew from 10 to 16%, so large writes gained
less than the noise, and 4 KiB writes fell to 150,000/s. It was reverted. Handing the ring's memory over by reference should gain about a fifth.
