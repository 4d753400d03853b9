# A thread for wake-ups, and the profile of the volume's thread

## Problem

Beside 13,000 reads/s, the volume's thread on Zen 3 was saturated, and queues of 12 to 83 ms formed ([time budget](time-budget.md)). On 128 disks the main job fell below its rate after a few seconds.
This file covers the thread's work behind the acknowledgement. [Staged writes](staged-writes.md) covers the copy.

Shares of the thread at commit 29b9b092, in percent, from 15,000 to 35,000 samples with call graphs. The machine is a Zen 5 VM whose other cores were compiling, and the clusters have a quarter of their size.

| | Full, saturated | Full, beside reads | 128 disks, saturated |
|---|---|---|---|
| Copy and checksum | 22 | 15 | 12 |
| Guest interrupts | 11 | 14 | 11 |
| Waking send threads; read threads | 2.8; 0 | 2.4; 3.1 | 2.8; 0 |
| `recv`, and the ring's system calls | 7 | 6 | 10 |
| Log entries and their requests | 5 | 3.5 | 2.7 |
| Watermark and map | 5.5 | 4.7 | 3.9 |
| The cleaner's reads and records, without `recv` and the cipher | 0 | 0 | 14 |
| Without symbols, mostly the cipher | 2.7 | 2.2 | 8 |

A wake-up costs its caller about 13 µs in a VM, nearly all of it for the inter-processor interrupt. The scheduler also queued the woken client on the thread's processor, for 4 to 7% of the time.

## A wake-up thread, reverted

The commit "Give a saturated loop's wake-ups to another thread" has the code and its tests.

A helper gains nothing if it must be woken itself. So it checks a mailbox on a timer, and only while the loop is saturated: for 20 ms after the loop has been busy for 1 ms without a pause.
A loop with idle time, and so every light volume, never starts it. One queue keeps the order of the functions, which the posts to a read thread need.
An interrupt can follow the stop of its queue. That loses none, because every start of a queue sends one.

Quiet Zen 3, Full at a quarter of its size, loads of 2 or 3 s with a switch in one executable. Runs in which the host withheld processors are omitted: in one of them, both variants reached only 18,000 writes/s.

| | Inline | Timer of 40 µs | Polling |
|---|---|---|---|
| Beside reads, without fill threads: p99.9 in ms | 40 | 4.0 | |
| Beside reads, with fill threads | 26, 12 | 2.3, 1.8 | 3.3 |
| The agent's cores in those runs | 2.77, 2.79 | 3.02, 2.86 | 0.6 more than the timer |
| Saturated writes/s, with fill threads | 41,400, 42,900 | 40,700, 43,700 | 43,400, 45,700, in another series |

The timer was chosen, on an early version of the fill threads. The saturated rate did not change; in the other series it had `cleaner_backlog` and a durability lag of 16 to 24 ms.

**It loses where processors are scarce.** With the servers, the client and compilers on 16 cores, the helper waited for a processor for 42% of the time, and the mixed job fell from 28,000 to 30,000 writes/s to 22,000 to 25,000.
So the helper times its own steps, and is suspended once those above 0.5 ms exceed a twentieth of the time. The same machine then reached 28,200 and 28,900.

**It was reverted, because the gain did not repeat with the final fill threads.** A third quiet series, with loads of 3 s, had:

| Beside reads | Inline | Helper | Helper, with reads spread over more read threads |
|---|---|---|---|
| p99.9 in ms | 2.1, 2.9, 6.8 | 4.1 to 26, in six runs | 3.1 to 22, in nine runs |
| The same, of a run's median second | 1.6 to 3.4 | 0.9 to 4.0 | 0.7 to 3.3 |
| The agent's cores | 2.5 to 2.6 | 2.7 to 3.1 | 2.8 to 3.2 |

The saturated rate was 41,700 to 42,300 writes/s inline, and 42,000 to 45,200 with the helper. A fourth series lost about four cores to its host, and showed no difference.
So the helper pays only while the loop is saturated by the mixed job itself. The long episodes with it were not traced; a client that spins on the helper's processor would explain them.
A trigger of 4 ms instead of 1 ms is the next thing to measure.

## On 128 disks

The guess was a loop over all columns. None has a visible share. A volume below 8 extents per column, 2.7 GiB at this width, was cleaned through the agent, and those reads bypassed the read threads:
the volume's thread received, decrypted, verified and copied them, from the moment that cleaning began. They now run on the read threads, which lowered the thread's time per copied byte of the guest by a third.
Such a volume is now also cleaned on the servers while it is written fast, so this remains for columns that cannot compact.

## What failed, or was not worth it

| Option | Result |
|---|---|
| The read thread checks its own mailbox every 50 µs, without a helper | Beside reads, a p99.9 of 14 and 17 ms: it removes only a sixth of the wake-ups |
| Always delegate, also with idle time | 5.7 ms against 2.3, in the one run without steal |
| "Yield in a polling loop only to threads that answer it", reverted | A yield to a compiler had stopped the thread for up to 6 ms. But the p99.9 stayed within the noise, 5 to 10 ms against 6 to 15, and commits at depth 1 lost 9%. On the quiet machine, the thread was never off its processor for 0.3 ms while runnable |
| Fewer clock reads, allocations and containers | Not built. The clock takes 3% in a dozen callers, and allocation 1.5% |

## Long steps

A temporary log had the processor time of every task, for 4.5 s at 30,000 writes/s on the loaded Zen 5. Of them, 24 took over 200 µs on Full, and 36 on 128 disks. No step of a checkpoint or of the cleaner exceeded 0.37 ms,
and nearly all were below 0.2 ms. Two sends took 0.6 and 0.8 ms. Four steps of 0.4 to 0.7 ms per run match the four calls of `firn volume status` in number, but were not traced. Nothing was changed.

## What remains

Beside reads, the p99.9 is 2 to 7 ms and not 1 ms. A read takes 0.4 to 0.6 ms, and about 3 ms at its p99, so slow reads can occupy all 32 slots of the client. In a trace with the helper, the client waited for a slot for over 0.3 ms 16 times a second,
while the volume's thread never waited that long for a processor. Without reads, single seconds have a p99.9 of 0.4 to 5 ms although neither thread was descheduled, which points to the host.

Saturated at 42,000 to 43,000 writes/s on Zen 3, with fill threads and the helper, the thread polls for under 3% of its time and has no large part: taking and staging requests 22%,
buffer headers and log entries 9%, `recv` and the ring 8%, watermark and map 6%, admission 6%, the cleaner 6%. 60,000 writes/s would need 30% less.
