# A receive thread, and what sat at p99.9

## Problem

At 30,000 writes/s the volume's thread was 85 to 100% busy, so every delay took long to drain, and
p99.9 was 46 ms. A profile at depth 32 (AMD Zen 5, 25 µs per write) gave:

| Share | Work |
|---|---|
| 34% | Receiving from the Unix socket: 11% copying, 19% freeing pages and waking the client |
| 16% | Checksum, and copy to the write buffer |
| 10% | Small TCP sends: the followers' requests of relayed appends |
| 8% | Map updates and cleaning |
| 7% | Waking sender threads and the client |

## Method

Quiet 32-vCPU AMD Zen 3 VMs, a different one for each of four sessions, disks on tmpfs, aged volumes.
One binary had a run-time switch per change, and variants alternated on one cluster in runs of 1.5 to
4 s. **Rates of one variant differ by 20% between runs.** The VM shows one L3 cache but spans several
core complexes, and a hand-over of 38 kB costs two to three times as much between complexes. That is
inferred from the spread, and was not measured directly.

A single host pause decides the p99.9 of a short run. "Typical p99.9" is therefore the median over
0.5 s windows, 15 per variant, at 30,000 writes/s on 128 disks. nbdkit's was 0.93 ms.

## Each change by itself

Each row switches one change while the others are on, unless it says otherwise.

| Change | Measure | Without | With | Kept |
|---|---|---|---|---|
| Receive thread, with all TCP sends on the pool | Typical p99.9 | 9.4 ms | 1.1 ms | yes |
| | Writes/s, 128 disks | 30,100 to 32,700 | 41,200 to 51,000 | |
| | Writes/s, 6 disks | 41,600 to 42,700, agent 2.1 cores | 42,600 to 45,700, 3.2 cores | |
| Roots and manifests sent to one column per slice | Typical p99.9 | 2.4 ms | 1.3 ms | yes |
| The last active sender polls for 150 µs | Typical p99.9 | 1.5 ms | 1.0 ms | yes |
| Paced slices do not grow on a busy thread | Typical p99.9 | 1.3 ms | 1.1 ms | yes |
| Fan-out on loopback | Writes/s, 6 disks | 33,500 to 39,900 | 42,600 to 45,700 | yes |
| | Typical p99.9 | 1.4 ms | 1.1 ms | |
| Replies in batches of 16 (receive thread off) | 4 KiB writes/s | 125,000, 142,000 | 162,000, 149,000 | yes |
| Receive thread | 4 KiB writes/s | 162,000, 149,000 | 162,000, 195,000 | |
| The write buffer grows ahead of a stall | Worst window while a server pauses, one run | 3.9 ms | 1.3 ms | yes |
| Checksum and copy in one pass | µs per write | 5.5, 10.0, 7.0 | 6.2, 8.4, 5.7 | yes; within the noise |
| Map search from an interpolated index | µs per write | 0.7, 1.3 | 0.9, 0.6 | yes; within the noise |
| The loop wakes a sender only if none is active | Writes/s, 6 disks | 44,300 to 46,400 | 42,600 to 45,700 | yes; no gain shown |
| Small sends join a large one on the pool (relay, receive thread off) | Writes/s | 34,100, 35,800 | 30,900, 31,300 | no |
| Non-temporal prefetch of the payload | Writes/s | 41,200 to 51,000 | 39,100 to 42,400 | no |
| Receive blocks of 128 KiB instead of 512 | Writes/s | 41,200 to 51,000 | 40,000 to 43,700 | no |
| `pause` instead of `sched_yield` while polling | Typical p99.9 | 1.1 ms | 1.3 ms | no |
| Checkpoints 8 times as far apart | Typical p99.9 | 1.1 ms | 1.2 ms | no |
| Replies in batches of 8 or 16 | 512-byte writes/s | 194,000, 178,000 | 159,000 to 197,000 | no gain |

## Designs for the receive thread

| Design | Result |
|---|---|
| One job per receive, as for sends | No gain (`hot-path.md`). The thread waited for the loop between receives |
| A free-running thread and a byte ring that the loop copies from | The copy reads another core's cache, and took 11% of the loop |
| A free-running thread whose blocks the loop takes by reference | Chosen. Only a request that spans two blocks is copied |
| Receiving into the write buffer | Not built. It needs a buffer format with unaligned payloads apart from their headers, and the loop would still read every byte for the checksum |

The thread costs a core while it polls. So it starts only after a burst of 4 MB with a backlog, and
leaves a socket below 500 MB/s. A first version left after 200 µs without bytes, which is less than a
client's wake-up on a busy host: it was off for 38% of a saturated run.

## Wrong guesses

**"The cleaner's slices are the tail."** Sampling the threads only during the first slow request of
each episode showed RPC code instead. Each checkpoint sent 129 roots in one iteration, and then 129
manifests at a quarter of their real cost.

**"The scheduler puts woken servers on the volume's processor."** Context switch records showed less
than 10 ms of preemption in 3 s.

**"Halving the loop's work doubles the rate."** The client pays for the new thread. It took 9
to 11 µs per write against nbdkit, 15 µs against the loop and 20 µs against the receive thread,
because it allocates and fills pages that a distant core has just read. Client, receive thread and
loop now each need about 20 µs per write on these VMs, so the limit is about 50,000 writes/s, and the
rate per core is lower than without the thread. The gain is the headroom at 30,000.

## What remains

- The start of a burst and writes beside a scan were taken up in `bursts-and-large-maps.md` and `read-workers.md`.
- A shared-memory front end (vhost-user-blk) removes the socket, which is the cost of two of the three
  stages.
- The receive thread could checksum and copy while the bytes are in its cache, which would take 6 to
  10 µs from the loop. Admission would have to move to that thread.
- With 512-byte writes, 18% of the loop moved fragments within map pages; `release-measurements.md` has the fix.
