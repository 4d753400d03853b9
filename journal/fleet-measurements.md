# Measurements of large clusters, neighbours and recovery

The manual held these until release 0.2.0. Targets and mechanisms are those of their time.

Firn has run with 3,000 attached volumes of 500 GB on 2,000 disks. Figures are from real processes unless they are
marked as simulated or computed. The sections below give each figure's commit.

| Target | Result | Met |
|---|---|---|
| Recover an aged 500 GB volume on another host in 3 s | 4.2 s, between two agents [on one machine](#recovery-on-one-machine) | no; the limit of 30 s is met |
| Create and attach 3,000 volumes in 2 min | 79 s | yes |
| Attach a failed rack's 300 volumes elsewhere in 30 s | 17 s | yes |
| `firn status` and `volume list` in 1 s | 0.5 to 0.8 s, also under load; up to 2.8 s while hosts are silent | yes, except during faults |
| 95% of plain TCP's scaling from 8 to 128 servers | 80% of linear; plain TCP reaches up to 95% on the same machines | no |
| A busy neighbour at most doubles a quiet volume's p99.9 | 1.9 to 4.9x on 32 shared cores; up to 23x on 16 | no |
| A rebuild at most doubles it | 1.0 to 1.5x, as medians | in the median |
| 100 idle volumes use 2% of a core | 1.7% on average; 3 of 30 agents used 2.1 to 2.2% | on average |
| An empty idle volume uses 4 MB | 1.9 MB, with its share of the agent | yes |

## Test machines

The sections up to [Rebuild](#rebuild) use separate AMD EPYC virtual machines: 200 storage servers with one core each,
32 hypervisors with four cores (eight from [Faults under load](#faults-under-load) on), three etcd members with four, and two controllers with two or four. A server's disks are sparse files in one
file system with 24 GB free. That little space lowers the fleet's [undurable limit](../docs/internals/architecture.md#space) to about 19 MB per volume.

The network is a user-space tunnel with a round trip of 2 ms. It runs on the machines' own cores, and limits every
throughput here: on a saturated server, Firn uses 12 to 16% of the core. The machines' speeds differ by a factor of two or more.

[Benchmarks](../docs/internals/bench.md#separate-hosts) has the commands.

## Fleet

One run of 180 s at commit `df21f31`. One server machine was lost before it, which left 199 servers and 1,990 disks.
Each server has 10 disks and 3 threads, in 10 racks. 30 hypervisors have 100 volumes each. 3% of the volumes burst with
150 writes of 16 to 64 KiB per second, and the others write and flush twice a second. The figures are from the 27
hypervisors that kept their power. They read back and verified all of their 89 GB.

| Bursts in all | Servers' cores | Durability lag of bursts: p50, p99, longest | The same of trickles |
|---|---|---|---|
| 0.46 GB/s | 38% | 7 ms, 0.49 s, 2.5 s | 6 ms, 0.12 s, 0.94 s |

The lag includes the faults below.

| Process | Cores, idle | Cores, load | Memory, idle | Memory, load | Sockets, load |
|---|---|---|---|---|---|
| Server | 0.007 | 0.10 | 41 MB | 73 to 146 MB | 360 |
| Agent | 0.013 to 0.022 | 0.39 | 185 MB | 200 to 310 MB | 1,420 |
| Leading controller | 0.20 | 0.19 | 148 MB | 142 MB | 604 |
| etcd member | 0.04 | 0.29 | 236 MB | 244 MB | 500 |

The larger memory figures are from the rack's outage and return. On the idle fleet, etcd handles one write and four reads a
second, and its database has 39 MB. Since that measurement, each server adds a read every 5 s. The load adds the history recorders' polls, and a `status` and a `volume list` every 9 s.

### Faults

These ran in sequence during that run. The histories of four further volumes (45,862 writes, 16,359 reads and three
unclean recoveries) passed the [history checker](../docs/internals/testing-faults.md), and no surviving volume had an I/O error.

| Fault | p99.9 of a trickle's write and flush | Longest write of a burst | Outcome |
|---|---|---|---|
| None | 9 ms | 32 ms | |
| A server is killed for 12 s | 11 ms | 34 ms | Healthy within 3 s of its restart |
| The etcd leader is killed | 15 ms | 33 ms | No volume is affected |
| The controller is killed | 18 ms | 30 ms | The other one leads within 11 s |
| A rack with 20 servers and 3 hypervisors loses power | 18 ms | 59 ms | Its 300 volumes serve again after 17 s, of which attaching takes 7 s |
| The rack returns after about 40 s | 12 ms | 0.51 s | Healthy within 21 s |

During the outage an agent opened 41 connections a second, and the busiest etcd member used 0.55 cores. At the return,
the catch-up saturates some servers' single core, and the slowest burst reached the 2 s limit on undurable data. Reading
all volumes back at once took up to 55 s, and no running volume marked a member absent.

Between commits `a347de2` and `1202f98`, 2,700 volumes were attached again 74 s after a power loss of every machine.

### Commands

In seconds, the slower of two runs. "Fleet" is the fleet above after its load; "small" is a development cluster of 10 disks at
about commit `77ac8f7`. [Operations](../docs/internals/operations.md#duration-of-the-commands) has the times with detached volumes on one machine.

| Command | Small | Fleet |
|---|---|---|
| `status`, `volume list`, `df` | 0.06 | 0.8, 0.7, 0.6 |
| `disk list`, `versions`, `cluster key list` | 0.05 | 0.4, 0.3, 0.2 |
| `top --once --interval 1s` | 1.1 | 1.6 |
| `volume create`, `attach`, `status`, `delete` | 0.1 | 0.3, 0.2, 0.1, 0.7 |
| `volume sync`, `set`, `resize`, `detach` | 0.08 | 0.1 |
| `volume wait` for a durable epoch | | 0.05 |
| `snapshot create`, `list`, `diff` | 0.05 | 0.1 |
| `snapshot rollback`, `delete`; `volume clone`, `flatten` | 0.09 | 0.4; 0.6 |
| `volume import`, `volume export` and `scrub` of 16 MiB | 0.2, 0.2, 0.6 | 0.8, 0.3, 1.2 |
| `server ok-to-stop`, `maintenance enter`, `exit` | 0.06 | 0.6, 1.4, 0.8 |
| `disk drain`, with or without `--cancel` | 0.05 | 0.7 |
| `metadata backup` | 0.05 | 0.3 |

Under the load, `status` and `volume list` took 0.5 to 0.7 s, and `status` 1.1 s after the etcd leader's death. `status` waits 0.5 s for a
silent etcd member, and for a server or agent that ignores the controller too, which takes up to 6 s to establish. For any other daemon it waits 2 s.

A [live migration](../docs/internals/migration.md#pause) between two hypervisors delayed the destination's first write by 101 to 184 ms. These were five
idle volumes with up to 1 GiB of data.

Single runs between commits `a347de2` and `77ac8f7`: `disk add` 1.0 s, `disk replace` of 197 replicas 16 s, `agent evacuate` of 100
volumes 4.8 s, and a collection of `exporter` 0.7 s, with 23 MB of metrics and 148 MB of memory.

## Recovery on separate machines

Measured between commits `a347de2` and `1202f98`; the exact build was not recorded.
A volume of 466 GiB (500 GB) at the default width, on 135 servers with one disk each, was filled completely with scattered
writes of 16 to 64 KiB. Another 176 GB of random overwrites made the cleaner move 87 GB. The servers lack the space for the
default `busy_space_ratio`, so it was 1.4 during the overwrites.

In each run the agent wrote a tail of 8.6 GB, the longest allowed, and lost power inside the next checkpoint. One server was
frozen, and a newly started agent on another machine attached the volume.

| Run | From `volume attach --force` to the first served write |
|---|---|
| 1, 2, 3 | 2.89 s, 2.98 s, 2.86 s |
| With all servers up | 2.47 s |

Of that, 2.2 s are the lease wait. A forced attach now also waits up to 4 s for an owner and disks that do not answer. After each run, 1 GiB of samples matched their digests from before the crash. After the
last, every sector of a snapshot was read, and was intact and at its offset. The map took 155 MB, and the agent 218 MB.

## Faults under load

Commit `009b79d`, one run: 32 servers with two disks in 8 racks. Sixteen volumes run `firn bench URI --region 512M --alignment 16K --flush-interval 8 --rate 490 --verify`, and sixteen
[record histories](../docs/internals/testing-faults.md#on-separate-machines), on both front ends and in both flush modes. Together that is 72% of the measured capacity. The run ends with a power cut of every machine.
**All histories kept P1 to P6. The target of 50 ms per write is missed:** pacing slows some volumes below their rate, and the latency includes the client's queue.

| Fault | Longest write in ms: median volume, worst | Durability lag in s: p99, longest |
|---|---|---|
| None | 18, 313 | 0.35, 0.6 |
| A server's disks do 10 requests/s | 47, 521 | 0.44, 0.7 |
| A server is 50 ms slower | 21, 435 | 0.36, 0.8 |
| A server loses 5% of its packets | 38, 448 | 0.45, 0.9 |
| A server's replies reach no hypervisor | 238, 939 | 0.62, 1.2 |
| The etcd leader is killed | 27, 797 | 0.47, 1.0 |
| A server dies, and its 1.7 GB are rebuilt in 16 s | 827, 1,630 | 0.68, 1.5 |
| A rack is cut off and loses power; two of its volumes serve elsewhere 7.4 s after the command | 536, 1,443 | 0.76, 1.8 |
| The rack returns | 519, 1,940 | 0.58, 1.7 |

## Throughput against cluster size

Servers have four disks, and there is one hypervisor per four servers. Each runs `firn bench URI --region 8G --alignment 16K --flush-interval 8` on four volumes, all starting at once.
Plain TCP is [`link-send`](../docs/internals/bench.md#separate-hosts) on the same machines. Runs last 30 or 50 s, and rates include the start and the final sync.

| Commit | Clusters × servers | Payload in GB/s | Plain TCP | Share |
|---|---|---|---|---|
| `009b79d` | 4 × 8 | 0.80 | 1.15 | 70% |
| `009b79d` | 1 × 32 | 0.76 | 1.14 | 66% |
| `76d71dd` | 16 × 8, two runs | 3.06, 3.24 | 4.13, 4.40 | 74%, 74% |
| `76d71dd` | 1 × 128, two runs | 2.42, 2.63 | 3.23, 4.18 | 75%, 63% |

From 8 to 128 servers, Firn reaches 80% of linear, and plain TCP 95% in its second run. That **misses the target of 95% of plain TCP's scaling**.
Nothing became durable in the first 5 to 7 s of the large cluster, and its rate was still falling at the end. [The journal](fleet-overload.md#what-remains) has the details.

### Overload

That load for 60 s on 32 servers, between two periods at 55% of the capacity. Each hypervisor also has a quiet volume with `--sizes 16K --read-percent 100 --rate 200`.
Commit `009b79d`, two runs; [the journal](fleet-overload.md) compares earlier code.

| Figure | Result | Target |
|---|---|---|
| Stored payload | 717 and 725 MB/s, 96 to 98% of the best 5 s | 95% |
| Share of a volume | 0.6 to 1.5 of the mean | within 20%: **missed** |
| Longest write | 0.25 s; up to 9 s once if all volumes start from idle | 50 ms: **missed** |
| Durability lag | p99 0.72 s, longest 1.4 s | 1 s: **missed** |
| Windows of 100 ms without a write; dropped copies | below 0.1%; none | none |
| Time to normal latency | 2 to 3 s | 5 s |
| Quiet read p99: alone, beside one saturated volume, under overload | 11 to 12 ms, 52 to 92 ms, 103 to 113 ms | 2x: **missed** |

## Rebuild

Servers with one core and four disks, without foreground load. Plain TCP carries 51 MB/s into each, while it sends as much. `bench/run_fleet.py rebuild` times a server from the command,
and a rack counts from the end of its grace period. Each row of 128 servers is one run. `firn status` shows the rate and the remaining time.

| Servers | Lost | Copied in GB | Seconds | MB/s | MB/s while copies run | Commit |
|---|---|---|---|---|---|---|
| 8 | One server, 16 runs | 2.8 to 4.6 | | 260 to 370 | | `76d71dd` |
| 32 | One server, 4 runs | 2.7 to 4.0 | | 950 to 1,280 | | `76d71dd` |
| 128 | One server | 2.1 | 4.3 | 500 | 1,180 | `0d25320` |
| 128 | One silent server | 2.0 | 5.7 | 350 | 1,700 | `0d25320` |
| 128 | 13 servers of a rack | 32 | 7.6 | 4,200, or 75% of plain TCP | 4,760 | `0d25320` |

A rebuild starts with 2 to 3.5 s of checks and membership changes, which dominate one of 2 GB. One server's data is on at most 16 pairs of disks per lost disk, and at most 256 copies run at once.

At 70% of the capacity of 128 servers, a rack of 37 GB took 44 s, and the guests kept their rate. **The target of 50 ms per write is missed, also without a fault.**
This is one run with 40 volumes, whose data was verified; [the journal](rebuild-rate.md) has the build and the simulator's figures.

| Longest write in 5 s, ms | No fault | A rack is down | It returns | Another one's rebuild starts | It continues |
|---|---|---|---|---|---|
| Median volume | 54 | 83 to 116 | 271 | 229 to 285 | 102 to 142 |
| Worst volume | 746 | 330 to 634 | 993 | 1,582 to 1,791 | 242 to 1,237 |

In the fleet, replacing a server's 1,940 empty replicas takes 20 s.

## Neighbours

[Rate limits](../docs/commands.md#rate-limits) bound what a volume may use. Without them, volumes share as follows.

- **Thread time and memory** are [divided equally](../docs/internals/architecture.md#scheduling) among the volumes that need them.
- **Connections.** A volume that shares its thread and has 2 MiB outstanding at the disks moves to a second
  connection per server. The others neither queue behind it, nor share its windows.
- **Reads.** A quiet volume hedges its slowest reads.
- **Disks** [queue fairly](../docs/internals/architecture.md#sharing-a-disk).

The target is that a volume at full speed raises a quiet volume's p99.9 by at most 2x. **It is missed.**
The table has the quiet volume's p99.9 in ms at 3,000 requests of 16 KiB per second, and the ratio of the medians.
Each figure is one run of 9,000 requests.

| Quiet load | Thread | Alone | Beside 16 to 64 KiB writes | Beside 1 MiB writes |
|---|---|---|---|---|
| Write and flush | same | 3.7, 1.2, 2.8 | 9.8, 4.0, 9.6 (3.5x) | 12, 9.2, 10 (3.8x) |
| Read | same | 3.8, 2.2, 7.1 | 11, 10, 11 (2.8x) | 8.0, 14, 10 (2.6x) |
| Write and flush | other | 3.6, 2.7, 3.9 | 10, 6.1, 7.0 (1.9x) | 13, 10, 13 (3.6x) |
| Read | other | 24, 3.6, 3.1 | 14, 10, 16 (3.8x) | 11, 18, 19 (4.9x) |

Commit `81daf12`, 128 disks in tmpfs, a 32-vCPU AMD Zen 5 VM. Its host was busy, which raises the figures without a neighbour
and so lowers the ratios. The busy volume of 1 GiB wrote 0.9 to 1.7 GB/s. On 16 cores, commit `415adf5` had ratios of 8 to 23x.
**Most of that delay was waiting for a core**, which clients, agent and servers share: with the
medium writes on a second cluster that shared only the cores, the quiet volume's median p99.9 was 6 ms for writes and 13 ms for
reads. [Overload](#overload) has separate hosts.

```
bench/run_neighbours.py --duration 3 --rate 3000 --quiet write read --busy write large [--other-thread]
```

[The journal](neighbours.md) has what is known of the causes. In the simulator, where the limit is a link of
60 MB/s per connection and not the processor, the quiet volume's longest request rises from 4.6 to 4.7 ms (`NeighbourTest`).

### During a rebuild

A rebuild may also raise a quiet volume's p99.9 by at most 2x. The medians meet that; single runs do not always. One disk
after another is declared lost and rebuilt, at 127 to 143 MiB/s on average, beside 5,000 requests of 16 KiB per second.

| Quiet load | p99.9 alone, ms | During rebuilds, ms | Ratio of the medians |
|---|---|---|---|
| Read | 1.1, 0.6, 0.5 | 0.9, 0.8, 1.3 | 1.5x |
| Write and durable flush | 18, 4.5, 2.9 | 8.5, 4.7, 3.6 | 1.0x |

Commit `69668e6`, 128 disks in tmpfs, 16 cores of an AMD Zen 5 VM whose other cores were busy. Each run has 30,000 requests.
The [journal](disk-scheduling.md#a-quiet-volume-during-a-rebuild) has two further series, with up to 1.9x.

```
bench/run_neighbours.py --duration 6 --rate 5000 --volume-gib 2 --quiet read durable --busy rebuild --other-thread
```

## Recovery on one machine

Real processes with 128 disks in tmpfs on a 32-vCPU AMD EPYC VM. The maps and extent tables are
synthetic and of full size; the log tails are real. [Benchmarks](../docs/internals/bench.md#recovery) has the commands. Each cell lists
every run, in seconds to the first served I/O of the last volume. A failover has one server down.
Only the first row has TLS, and the 2 s that a forced attach waits for an owner that refuses connections. The others include a lease wait of 2.2 s, which now overlaps that.

| 500 GB volumes | Tail of each | Failover | Agent restart | Until all maps are read | Commit |
|---|---|---|---|---|---|
| One, 26 million fragments | 8 GiB in 64 KiB entries | 4.2 | 1.7 | 5.0 to 8.1 | `26be2ab` |
| One, 122 million 4 KiB fragments | the same | 3.4 | 3.5 | 14 to 15 | `c272a31` |
| 30 at once, 26 million fragments each | 28,000 writes of 4 KiB | 3.1 | 2.7 | 29 | `81daf12` |

Until its map is read, a volume's first read of each 16 MiB costs one more round trip.

## Memory

[`agent.memory_limit`](../docs/internals/architecture.md#memory) bounds the maps and write buffers. From the runs above, without pressure:

| Volumes | Maps | Agent's resident memory |
|---|---|---|
| One aged 500 GB volume | 238 MB | 370 to 512 MB |
| One with 4 KiB fragments | 0.98 GB | 1.2 GB |
| 30 aged ones | 7.0 GB | 8.1 to 8.4 GB |

With a limit of 32 MiB, a tenant wrote 27 million scattered sectors (a map of 216 MB) in 120 s with
`firn bench --sizes 512 --alignment 512 --depth 128`. Map and buffer stayed at the limit, and the agent's
resident memory below 85 MB (one run, commit 5fb91b7).
