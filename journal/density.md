# Many moderate volumes

## Problem

A hypervisor has 30 to 100 moderate volumes. There Firn took two to three times Vitastor's cores, and a write cost three times what it costs on one busy volume.

In profiles of 32 volumes at 300 writes/s and of 100 at 60 requests/s, no function of Firn's reached 2%. The time went into three things:

| Share of the agent's time | 32 volumes, `fast` | 100 volumes, `durable` |
|---|---|---|
| Polling | 15% | 55% |
| Going to sleep, and waking another thread | 28% | 15% |
| The rest, mostly per message and with cold caches | 57% | 30% |

On this VM, a wake-up costs the waker 10 to 40 µs, which is more than the work of a write. So the number of messages and wake-ups decides, and their size hardly matters.

## Changes

Figures are cores of agents + servers, with encryption, relay, vhost-user-blk and tmpfs, on 18 cores of a Zen 5 VM whose other cores were compiling. They are single runs of 2 to 4 s, and
repeats differed by up to 25%.

**Entries stay open for 16 ms** while nobody waits for them. `compute_entry_deadline` has the rules. For 1 s after any request has waited for an entry, the former delays of 1 to 5 ms apply,
because a durable flush, or a write that follows the flush of another volume, waits for whatever is unsent.

**Polling is decided per client.** The loop had polled when any two client events followed within 200 µs, and for every durable flush. A hundred light volumes met both conditions all the time.
Now one client's own events must follow closely, and only the thread that gets a process-wide mutex spins. A queue that stays empty leaves the poll list, also while another keeps the thread awake.

| | 32 × 300 writes, `fast` | 100 × 60 requests, `durable` |
|---|---|---|
| Before; the first figure includes first touches of tmpfs | 3.2 + 7.4 | 3.2 + 3.4 |
| No polling, and ticks of 16 ms below 4 MB/s, both by settings | 1.8 + 3.1 | 1.3 + 2.3 |
| Entries of 16 ms at every rate, and polling per client | 1.1 + 2.1 | |

**Volumes below 4 MB/s share one tick per 16 ms**, and faster ones spread over four. With the limit at 1 MB/s, 100 volumes at 60 requests/s in `fast` mode took 1.38 + 2.19 cores, and at 4 MB/s 1.14 + 1.86 and 1.15 + 1.89.
The typical longest write of a volume and second rose from 0.3 to 0.46 ms.

**Small entries prefer servers to which the thread is sending anyway.** With 128 of 600 volumes at 20 commits/s on 48 server threads, two runs each:

| | Cores | Wake-ups of server loops per second |
|---|---|---|
| The layout's column | 1.29 + 3.14, 1.20 + 2.80 | 17,800, 14,800 |
| The column with most shared servers | 1.12 + 2.73, 1.10 + 2.38 | 13,700, 10,900 |

## Result

A separate Zen 3 VM, one run of 12 s each, before the limit of 4 MB/s. All other changes between the two commits count too. Its host was noisy during the fleet's runs.

| Cores | `77667fd` | `fcadc52` | Target |
|---|---|---|---|
| 32 × 300 writes, `fast` | 4.97 + 5.86 | 1.40 + 2.36 | 3.7 on Zen 5 |
| 100 × 60 requests, `fast` | 1.78 + 2.80 | 1.54 + 2.34 | 2.1 on Zen 5 |
| The same, `durable` | 3.04 + 3.36 | 1.60 + 2.66 | 4.2 on Zen 5 |
| Fleet, busy | 5.83 + 18.1, below the rate | 3.56 + 7.56 | A third |
| Fleet, light | 4.24 + 10.7 | 2.53 + 5.25 | A third |

No run met its target for the p99.9. On the Zen 5 VM, the longest requests fell into the first and last second, when a hundred clients start or end.
600 idle volumes took 0.06 cores of the agents and 0.25 of the 24 servers before these changes, so their timers were left alone.

## What failed

- **One tick for all threads.** With ticks at multiples of the host's clock, that load took only 0.95 + 1.7 cores. But 64 threads then woke at once on 18 cores, and the p99 of an acknowledgement was 1.7 to 2.4 ms instead of
  1.2 to 1.6. The servers' gain needs agents with one clock, so it exists only on one machine. Each thread now has a random offset.
- **One thread for all light volumes.** I expected it to halve the agent's cost. With 100 volumes it took 0.91 cores instead of 1.05, the servers gained nothing, and the p99 of reads rose from 3.6 to 12 ms.
  Most wake-ups are for and by the guests, and no placement shares those.

## Not built: moving a volume to another thread

A volume's objects refer to its thread's connections, health records and credits, and every client finds the thread by the name's hash. So a move is a renewal of the generation on another thread, with a pause for recovery, plus forwarding of all
requests to the agent. Light volumes would gain 13%. Two busy volumes still share a thread with a probability of one in `agent.threads`: two of 15,000 writes/s each saturated it, on the loaded VM and with first touches of tmpfs.

## Costs

- The durability lag of a `fast` volume is up to 17 ms plus the append, instead of 1 to 5 ms.
- A stall is noticed up to 16 ms later. `AStalledServerOfThreeIsDroppedWithin150Milliseconds` then failed by 4 ms, and showed that a redirect looked for a new membership only every 20 ms. It now does so every 5 ms at first.
