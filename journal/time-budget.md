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

## Commit 26be2ab, one quiet machine

Full at its full size, through vhost-user-blk, on a 32-vCPU Zen 3 VM without AVX-512 that lost at most 0.03 cores to its host. So these figures do not compare with the first table's.
`bench/run_targets.py` ran each load for 60 s and verified its data. `77667fd` ran once on the same machine, for 15 s per load.

| Load, with every run | Writes/s | p99.9 of write and flush, ms | Null back end, 3 s | Cores, agent + servers | `77667fd` |
|---|---|---|---|---|---|
| Zipf, 30,000/s | 29,982; 29,980 | 34; 4.5 | 3.0; 3.8 | 1.7 + 5.9; 1.7 + 5.5 | 27,239/s, 1,510 ms, 2.6 + 11.4 |
| Beside 13,000 reads/s | 29,999; 29,973 | 102; 90 | 2.2; 3.8 | 2.6 + 7.7 in both | 24,827/s, 3,076 ms, 3.4 + 10.2 |
| A server pauses | 29,988 | 1.9 | 2.2 | 1.7 + 5.3 | 28,401/s, 879 ms, 2.5 + 10.5 |
| A server dies, and is rebuilt in 16 s | 29,984 | 721 | 1.6 | 1.8 + 7.3 | 21,458/s, 9,932 ms, rebuilt in 24 s |
| Closed loop | 40,908 | 5.9 | 0.6 | 2.2 + 11.0 | 26,979/s, 2.5 + 11.2 |

The next two tables are from a further Zipf run of 5 s, except the last row of the first.

| Phase of a request, µs | Typical | Slowest 1% | Slowest 0.1% | Limit |
|---|---|---|---|---|
| Write acknowledged | 21 | 1,573 | 4,391 | 3.4 on Zen 5, as above |
| Its flush acknowledged | 160 | 2,359 | 5,374 | 120 typical, 240 at most |
| Stored on three disks | | 13,000 and 17,000 | | About 1,300 |

| Threads | Running, cores | Waiting for a processor |
|---|---|---|
| The volume's, which polls | 0.99 | 0 |
| The agent's send threads | 0.66 | 0.20 |
| 12 server loops | 4.05 | 1.07 |
| Their kernel workers, on disk | 1.84 | 2.15 |

There is no profile of this machine, so computing and sending are not told apart.

**Why the last were last.** In the closed loop the volume's thread is always busy, and 97% of the status samples show no backpressure. It takes 24 µs per write, so 30,000 writes/s use 73% of it, and a pause drains slowly.
The p99.9 of the median half second is 1.1 ms, and 3.9 to 8.7 ms beside reads. The runs' figures come from a few episodes of 10 to 100 ms, which were not traced. During the rebuild, a queue of 0.7 s formed and drained within 20 s,
and 22 of 699 samples show `cleaner_backlog`; no sample of the other open loops shows any reason. NBD takes 34 µs per write, and saturates at 29,200 writes/s on a quarter of the size.

**What stands in the way.** On Zen 3 the volume's thread is the limit, and the null back end alone exceeds the latency target. The servers' kernel workers wait for a processor longer than they run, although most of the 32 are idle.

### The episodes beside reads, and the rebuild

[The rebuild's queue](rebuild-pacing.md) came from the space pacer. The episodes beside reads do not: three further runs of 60 s on quiet Zen 3, at `828869bf`, had a p99.9 of 18, 82 and 69 ms and no sample with backpressure.
Of their 120 half seconds, 9, 34 and 21 had a write above 10 ms, in episodes of 1 to 2 s. In each, the write had spent that time waiting for one of the client's 32 slots, and the longest read was only 2 to 4 ms longer.
So no request is slow inside Firn. A queue of 80 ms in 1 to 2 s means a capacity 4 to 8% below the offered load.

By calculation, the limit is the volume's thread: 30,000 writes of 25 µs and 13,000 reads of about 10 µs take 88% of it. Which variation pushes it over was not traced, because the quiet machine has no profile.
This one is from a loaded 2.1 GHz Xeon, with the same mix at 11,000 writes/s and a quarter of the size. It has 12,900 samples, without polling:

| Work of the thread, inclusive | Share | Avoidable with a local change |
|---|---|---|
| Copy into the write buffer, with its checksum | 27% | No |
| Starting and finishing reads | 9% | Waking a worker: 1.3% |
| Admission, and advancing the watermark | 5% and 4% | Exponentials for the credit: 0.6% |
| Reading the clock, within all rows | 3.7% | The largest caller has 0.9% |
| The index of pending writes, partly within the reads | 1.8% | |

In an earlier profile, no step of the thread stood out by its processor time. **Nothing was changed:** these gains add up to about 3%, which is less than the deficit. The copy would have to move to other threads ([thread roles](thread-roles.md#the-peak)).
More slots in the client [did not help](read-threads.md#where-the-long-queues-came-from).

## Commit 29b9b092: the rebuild, and 128 disks beside other agents

A quiet 32-vCPU Zen 3 VM that lost at most 0.22 cores to its host; vhost-user-blk, encryption and relay; 30,000 Zipf writes/s. The rebuild is that of Full at its full size: a server is killed, and declared lost 2 s later.
The other cluster has 128 disks of 640 MiB and an aged volume of 2 GiB, beside 200 volumes of 39 agents that commit once a second. Ranges cover three runs of 20 to 22 s, and five bursts of 5 to 6 s. Cores are from the scheduler's counters,
shares from one profile each.

| Phase of a request, ms: typical; slowest 1% | No fault, Full | Rebuild | 128 disks beside 39 agents | Limit |
|---|---|---|---|---|
| Write and flush acknowledged | 0.15 to 0.19; 0.35 to 3.0 | 15 to 203; 508 to 1,225 | 1 to 20; 161 to 822 | 0.12; 0.24: the wait for up to seven more writes |
| Stored on three disks | 5 to 6; 9 to 12 | 19 to 24; 60 to 73 | 6 to 7; 12 to 15 | About 1.3 |
| Writes/s | 30,000; closed loop 37,400 to 43,300 | 28,600 to 29,600 | 26,400 to 29,000; closed loop 25,500 | 107,000 in the prototype, on Zen 5 |

Half of the nine lost columns were rebuilt after 13.6 to 15.3 s, and the rest not before the load ended, 16 to 18 s after the declaration.

| Threads, in cores: running + waiting for a processor | No fault, Full | Rebuild | 128 disks beside 39 agents |
|---|---|---|---|
| The volume's | 1.0 | 1.0 | 0.96 |
| Its shares: copy and checksums; wake-ups; polling | 29%; 11%; none (closed loop) | 19%; 7%; about 20% | 20%; 9%; about 8% |
| The agent's send threads | 0.7 + 0.2 | 0.9 + 0.3 | 1.0 + 0.4 |
| The servers' loops; the busiest | 4.2 to 4.6 + 1.0; 0.39 | 6.6 + 0.4; 0.68 | 5.7 + 2.3; 0.21 |
| Their shares: checksums; socket copies; wake-ups and switches | 14%; 16%; 14% (closed loop) | 15%; 14%; 14% | 6%; 15%; 16% |
| Their kernel workers, on disk | 1.8 to 2.1 + 2.0 to 2.5 | 3.0 + 2.9 | 1.6 + 2.6 |
| Bytes cleaned per written byte | 0.41 to 0.44 | 0.61 to 0.66 | 0.21 to 0.24 |

**Why the last were last.**

- **In the rebuild they waited for others.** The volume's thread still polls for a fifth of its time, and no server's loop exceeds 0.68 cores. Status names `cleaner_backlog` in only 6% of its samples, so the guess that all threads are saturated was wrong: a pacer holds the writes back.
- **On 128 disks the volume's thread has more work.** The queue starts after 2 to 4 s, with the cleaning. The thread then also receives, copies and checks the cleaner's reads, which are absent from Full's profile.
- **Beside 39 agents, the first second has a p99.9 of 93 to 136 ms,** against 5 to 27 ms alone. Status showed `undurable_limit`: idle threads hold the credit.

## Commit 264df046 against a6a2dc52

Two 32-vCPU Zen 3 VMs, one per cluster; vhost-user-blk, encryption and relay. The clusters are those of the last section, and the load is `firn bench`. The two executables alternated three times, each time on a new cluster.
Every data check passed; the closed loop on 128 disks had none. Status was polled in the rebuild and in the bursts. Cells list the runs in order.

| Load | Commit | Writes/s | p99.9 of write and flush, ms | Longest write, ms | Steal, cores |
|---|---|---|---|---|---|
| Full, alone, 60 s | `264df046` | 30,000 in all | 1.95; 2.02; 0.85 | 3.7; 3.3; 2.3 | 0.03; 0; 0.01 |
| | `a6a2dc52` | 30,000; 30,000; 29,985 | 1.74; 1.34; 155 | 2.6; 2.7; 160 | 0.01; 0; 1.23 |
| Beside reads, 60 s | `264df046` | 30,100; 30,095; 30,082 | 15.9; 4.2; 11.9 | 26; 7.2; 13 | 0.01; 0.01; 0.03 |
| | `a6a2dc52` | 27,280; 30,104; 25,430 | 8,302; 29.9; 11,135 | 8,301; 33; 11,135 | 1.57; 0.01; 2.21 |
| Closed loop, 8 s | `264df046` | 43,267; 46,340; 44,658 | 4.6; 4.2; 5.1 | 5.9; 4.2; 5.3 | 0.01; 0.02; 0.08 |
| | `a6a2dc52` | 39,593; 41,883; 37,158 | 4.6; 6.6; 5.6 | 7.2; 9.4; 9.2 | 0.82; 0.01; 1.50 |
| Rebuild, 35 s; done in 9.5; 10.0; 9.1 s | `264df046` | 30,000; 30,000; 29,998 | 8.5; 23.1; 34.1 | 14; 25; 36 | 0.01; 0.01; 0.02 |
| Done in 21.6; 11.3; 31.9 s | `a6a2dc52` | 30,000; 30,000; 29,712 | 577; 74.4; 1,245 | 576; 84; 1,244 | 0.71; 0.01; 1.13 |
| 128 disks, alone, 6 s | `264df046` | 29,998; 29,998; 29,999 | 22.3; 43; 14.5 | 23; 43; 16 | 1.83; 1.99; 0 |
| | `a6a2dc52` | 23,836; 25,921; 23,205 | 1,552; 948; 1,762 | 1,551; 947; 1,761 | 5.04; 1.88; 3.26 |
| Beside 39 agents, first burst of 6 s | `264df046` | 29,998; 29,999; 29,998 | 9.0; 6.1; 3.7 | 9.1; 7.0; 4.9 | 5.12; 4.63; 0.01 |
| | `a6a2dc52` | 22,227; 25,208; 25,272 | 2,099; 1,146; 1,123 | 2,097; 1,145; 1,122 | 7.76; 4.05; 0.91 |
| Second burst | `264df046` | 29,998; 29,999; 29,998 | 5.8; 7.9; 12.2 | 6.0; 8.1; 12 | 5.44; 4.63; 0.01 |
| | `a6a2dc52` | 23,280; 25,459; 26,196 | 1,735; 1,065; 877 | 1,734; 1,070; 876 | 6.83; 3.05; 0.38 |
| Closed loop beside them, 3 s, profiled | `264df046` | 36,752; 32,691; 45,486 | 6.5; 8.3; 3.8 | 6.5; 8.2; 3.6 | 6.86; 7.96; 0.03 |
| | `a6a2dc52` | 23,068; 27,253; 28,038 | 10.6; 8.2; 6.8 | 15; 7.5; 5.8 | 6.17; 3.48; 0.39 |

**On Full, all steal fell on `a6a2dc52`, so only its second run compares.** Against that run, the p99.9 is 2 to 7 times lower beside reads and 2 to 9 times in the rebuild. The peak is 3 to 11% higher, on 7 to 23% more cores.
Alone, nothing is gained: two runs are worse than both quiet runs of the release, and one is better. How the new code bears steal on Full was not measured.
On 128 disks it holds the rate even with steal, at a write amplification of 1.43 alone instead of 1.36 to 1.38. Late acknowledgements were 2 in one of six bursts, against 5 and 8 in two. Fleet was not measured, and [Crowded is worse](bugs/N1384-crowded-waits-behind-cleaning.md), and a run with 100 light volumes gave no result.

The rest is `264df046`, over all runs.

| Phase of a request, ms: typical; slowest 1% | No fault, Full | Rebuild | 128 disks beside 39 agents | Limit |
|---|---|---|---|---|
| Write and flush acknowledged | 0.16; 0.36 to 0.53 | 0.16 to 0.19; 2.5 to 22 | 0.16 to 0.21; 0.63 to 10 | 0.12; 0.24 |
| Stored on three disks | 4.0 to 4.3; 8.6 to 9.1 | 4.7 to 6.6; 18 to 29 | 4.7 to 7.0; 8.6 to 18 | About 1.3 |

| Threads, in cores: running + waiting for a processor | No fault, Full | Rebuild | 128 disks beside 39 agents |
|---|---|---|---|
| The volume's, which polls | 1.0 | 1.0 | 0.93 to 1.0 |
| The agent's send threads; fill threads | 0.7 to 0.8 + 0.2; below 0.03 | 0.8 to 0.9 + 0.3; below 0.1 | 0.7 to 0.9 + 0.2; at most 0.11 |
| The servers' loops; the busiest | 3.4 to 3.6 + 0.8; 0.30 | 4.6 to 5.0 + 0.7; 0.50 | 4.7 to 5.4 + 1.2 to 2.7; 0.20 |
| Their job threads | Below 0.03 | 0.9 to 1.6 + 0.4 to 0.7 | Below 0.03 |
| Their kernel workers, on disk | 1.3 to 1.5 + 1.4 to 1.6 | 2.5 to 3.1 + 2.4 to 2.6 | 1.9 to 2.2 + 2.5 to 2.8 |
| Bytes cleaned per written byte | 0.44 to 0.45 | 0.67 to 0.71 | 0.33 to 0.36 |

**Why the last were last, and what stands in the way.**

- **T1 alone:** the p99.9 of the client's delay in issuing a request is only 0.06 to 0.22 ms, so the tail is not a queue. It consists of pauses of up to 4 ms, which were not traced; [earlier traces](wakeup-thread.md#what-remains) point to the host.
- **T1 beside reads:** the last waited to be issued, for 15, 3.1 and 11 ms at the p99.9. Of 60 seconds, 4, 1 and 16 had a p99.9 above 5 ms, against 33 in the release's quiet run. Reads take 3 to 9 ms at their p99, and [can occupy the client's 32 slots](wakeup-thread.md#what-remains).
- **T2:** they also waited to be issued, for 6.6, 21 and 32 ms. No status sample shows backpressure, and [job threads](server-job-threads.md) keep the busiest loop at 0.50 instead of 0.67. Peaks of 14 to 21 ms recur after the rebuild has ended, when eleven disks [clean 0.7 bytes per written byte](cleaner-concurrency.md#what-remains). They were not traced.
- **T4:** the volume's thread runs for 98% of the time, and the busiest server loop for 50%. In the quiet profile on 128 disks, the kernel has 25% of the thread, and wake-ups alone 15%. [Staging](staged-writes.md) lowered copy and checksums from 23% to 6%, and no other function exceeds 4%.
- **T15:** with [credit by stored bytes](fair-pacing.md), a burst's first second has a p99.9 of 3 to 13 ms instead of 98 to 315. In the run without steal, every later second has about 1 ms, so the start is what misses the target. Alone, the first second has 17 to 44 ms, which was not traced.

## The main job on separate machines

**Question:** which share of the hypervisor's link does the main job reach with each of Full's 12 servers on its own machine and disk? Loopback has no link, and tmpfs no sync.

Commit `fcadc52a` with [repair changes](rebuild-rate.md), Full at its full size, one run of 12 s per load with verification. The hypervisor has 8 vCPUs and each server 4. The network is a tunnel that runs on those cores, with a round trip of 3 ms.

| Load | Measured | Limit, and how it is counted |
|---|---|---|
| Closed loop | 10,800 writes/s, 413 MB/s | 13,100: plain TCP with the same relay carried 500 MB/s, so Firn has 83%. The link cannot carry 30,000 |
| 16 KiB read at depth 1: typical, slowest 1% | 3.6 ms, 16 ms | 3 ms: one round trip |
| Durable commit at depth 1 | 13 ms, 35 ms | About 6 ms: two round trips, if it is relayed |

The last two rows ran for 2 s directly after the writes. On another set of machines they were 2.6 and 5.0 ms for the typical request, and plain TCP carried 600 MB/s.

| Phase of a write at 7,500/s, ms | Typical | Slowest 10% | Slowest 1% | Last |
|---|---|---|---|---|
| Acknowledged | 0.055 | | 55 | 67 |
| Its flush acknowledged | 0.8 | | 58 | 70 |
| Stored on three disks | 110 | 160 | 230 | 270 |

| Cores in the closed loop | Firn | Tunnel, kernel and steal | Idle |
|---|---|---|---|
| Hypervisor, with the load generator in the second column | 1.0 | 2.4 | 4.6 |
| Median server; the one at 90%; the busiest | 0.19; 0.22; 0.26 | 0.8; 2.2; 2.5 | 3.0; 1.6; 1.2 |

Devices wrote 156 to 408 MB/s each, with a median of 255. Their busy time was not measured.

**Why the last were last.** An entry takes 110 ms instead of about 10 at 58% of the link, so entries queue, and the slowest writes wait for them. The servers' machines differ by a factor of five in their cost outside Firn.
Whether the queue is in those machines' tunnels or before their disks was not traced.

## A rebuild on 128 separate servers

Commit `0d25320`, one core and four disks per server, no foreground load, one run each. Times are in seconds, for the server from the command and for the rack from the end of its grace period.

| Phase: half, 90%, last | One server: 129 columns, 2.1 GB | 13 servers: 1,732 columns, 32 GB |
|---|---|---|
| The lost member is removed | 1.5, 1.8, 1.9 | 1.0, 2.2, 2.5 |
| Its replacement joins | 2.1, 2.5, 2.5 | 2.0, 3.2, 3.5 |
| A receiving machine has all of its copies | 2.6, 3.3, 3.7 | 6.5, 7.1, 7.5 |
| The column has three active members | 2.9, 3.3, 3.8 | 4.7, 6.6, 7.6 |
| Limit: the bytes over 51 MB/s of plain TCP per receiving machine | 0.6 on 71 machines | 5.7 on 110 machines |

| Up to 90% | One server | 13 servers |
|---|---|---|
| Cores: Firn; the tunnel and kernel; idle | 8%; 23%; 69% | 15%; 58%; 27% |
| Time of the copies' pieces: reading from a source; writing and syncing; waiting for the disk's permits; listing | 71%; 18%; 7%; 4% | 72%; 15%; 8%; 4% |

**Why the last were last.** The rack's tail is 1 s, and five of its last six copies went to the machine that was also the slowest with plain TCP, at 40% of the mean.
The single server mostly waits for the controller: two passes over the volume records take 0.7 s each. During a rack's passes, etcd used over a core and the controller 0.6.

## Commit `e18b84b6` against `b6990dc1`

The range has admission by net growth, paced cleaning, sliced trims and the credit on mixed disks. The cluster Full ran on a Zen 3, alternating, without a check of the data. † marks a run with steal.

| Each run | `b6990dc1` | `e18b84b6` |
|---|---|---|
| p99.9 at 30,000 writes/s for 15 s, ms | 1.8; 2.4; 0.9 | 4.7; 2.1; 1.2 |
| Peak for 6 s, writes/s | 41,100†; 39,100; 43,100 | 40,700; 42,500; 42,200 |
| p99.9 through a server's loss and rebuild for 20 s, ms | 77†; 27; 10 | 28; 55; 58 |
| End of that rebuild, s | 9.8; 8.0; 10.2 | 10.8; 11.4; 11.3 |

The rebuild's tail, which lies in its first two seconds, and its duration look worse. Three runs do not prove it, and the cause is not traced.
