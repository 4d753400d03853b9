# Where the time goes

One table of the main job before each round of speed work, and one after each large change.

## Commit 0d25320, one machine

The cluster Full at its full size: 12 servers with 7 GiB each on tmpfs, 69% live data, encryption and relay, vhost-user-blk. All processes share one 32-vCPU Zen 5 VM, which lost
0.2 to 1.2 cores to its host. One run of 10 s per load, after aging. The main job is 30,000 Zipf writes/s of 38 kB on average, with a flush after every eighth.

| Phase of a request, µs | Typical | Slowest 1% | Slowest 0.1% | Limit, and how it is counted |
|---|---|---|---|---|
| Write acknowledged | 20 | 729 | 2,097 | 3.4: one copy with its checksum, measured in a prototype |
| Its flush acknowledged | 158 | 1,311 | 3,015 | 120 typical, 240 at most: the wait for up to seven more writes, 33 µs apart |
| The same on a null back end (two runs of 4 s) | 145 | 283, 307 | 696, 893 | That back end sleeps between requests |
| The same beside 13,000 reads/s | 219 | 31,982 | 36,176 | As above |
| Stored on three disks | 3,600 | 11,000 | | About 1,300: 0.9 ms to fill an entry of 1 MiB, half of it on average, and four copies of it in series |

| Rate | Measured | Limit |
|---|---|---|
| Writes/s, closed loop | 51,400 | 107,000 in a prototype without map and cleaner |
| 16 KiB reads/s, depth 1 | 4,400 | About 10,000: one loopback round trip between sleeping threads takes 92 µs |

Cores are from the scheduler's counters of that run. The shares are from a profile of 5 s at a quarter of the size, in µs per write, where 33 µs is one core.

| Threads | Cores | Computing | Sending and receiving | On disk | Wake-ups | Polling | Asleep |
|---|---|---|---|---|---|---|---|
| The volume's | 0.98 | 14 | | | 1.5 | 17 | 0% |
| The agent's I/O threads | 0.79 | 11 | 15 | | 5 | | Between entries |
| 12 server loops | 4.19 | 72 | 43 | | 33 | 9 | 65%, for requests |
| Their kernel workers | 1.99 | | | 47 | 23 | | Between transfers |
| Prototype: agent; servers | 0.5; 2.0 | | | | | | |

The servers are even: the least busy used 0.48 cores, the median 0.52 and the busiest 0.55. No thread waited for a processor for more than 1% of the time.

**Why the last requests were last.** The volume's thread is idle for half of the time, and the typical request is near its limit. So the tail is not load: the thread pauses for 1 to 4 ms several times per second.
A spinning thread on the same machine saw no gap above 0.17 ms. Beside reads, a queue of 36 ms formed in two of ten seconds. Neither cause is traced yet.

**What follows.** The agent needs shorter steps on the acknowledging thread, and reads off it. The servers need less work: 25% of their time is wake-ups, and most of the rest is passes over the payload.

**Question for separate machines:** which share of the hypervisor's link does the main job reach with each of Full's 12 servers on its own machine and disk? Loopback has no link, and tmpfs no sync.
