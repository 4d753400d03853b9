# Bursts and the main job on separate machines

**Question:** On separate machines, bursts of 400 writes/s waited for 0.1 to 21 s, mostly with `undurable_limit`. Does [credit for the threads that write](fair-pacing.md) end that, and which share of its link does the main job reach
beside a fleet's other volumes and through a server's loss? Loopback has neither the round trip nor the link, so one machine cannot tell.

## Method

24 servers with four vCPUs and ten disks of 2.2 GB, and six hypervisors with eight vCPUs and four agents of four threads. The network is a tunnel on those vCPUs, with a round trip of 3 ms or more.
Four of the hypervisors lost about one core to their hosts. Of 240 volumes of 500 GB, most committed once a second, and one per hypervisor took 400 writes/s through NBD for 20 to 80 s.
The main job ran on a further, filled volume of 4 GiB, through vhost-user-blk. All read-backs that were printed matched.

`a6a2dc52` ran first. Its daemons were then restarted with `264df046`, so **the series do not alternate**.

## Bursts

| Longest write of a burst, ms | Bursts | Median | Worst |
|---|---|---|---|
| `a6a2dc52` | 24 | 30 | 111 |
| `264df046` | 16 | 29 | 73 |
| The same, in the run with a server's power loss | 6 | 48 | **1,828 and 670**, both in the first 5 s, before the fault |
| The same, in the run with its rebuild | 6 | 59 | 113 |

**The waits of seconds did not recur with `a6a2dc52` at this size,** so this run cannot show that the new credit ends them. They were seen on one-core servers with 100 agents.
The two long waits are new, and status named `log_backlog`: see [N1441](bugs/N1441-pacing-outlasts-a-stall.md).

## The main job

One run each. Plain TCP with the same relay carried 459 MB/s from that hypervisor, without other load: 12,000 writes/s.

| Load | Commit | Writes/s | p99.9 of write and flush, ms | Backpressure, in samples |
|---|---|---|---|---|
| Closed loop, 10 s | `a6a2dc52` | 4,100 | 136 | `undurable_limit` 9 of 34 |
| Closed loop, 12 s | `264df046` | 7,800: 65% of the link | 164 | `log_backlog` 7 and `reserve_limit` 7 of 50 |
| 5,000/s, 12 s | `a6a2dc52` | 4,200 | 2,801 | `undurable_limit` 24 of 45 |
| 5,000/s, 12 s | `264df046` | 5,000 | 310 | `reserve_limit` 3 of 45 |
| 4,500/s, 40 s; a server loses power | `264df046` | 4,500 | 25 | 1 of 124 |
| 4,500/s, 45 s; its ten disks are rebuilt | `264df046` | 4,500 | 839 | `reserve_limit` 42 and `log_backlog` 10 of 130 |

Credit no longer limits the main job here. The space that the volume reserves in advance does, above all in the rebuild. That was not traced, and disks of 2.2 GB with about 130 columns each are a suspect.
The volume also cleaned 0.6 to 1.7 bytes per written byte.
