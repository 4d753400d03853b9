# Figures of earlier commits

The manual held these until release 0.2.0, whose figures are in [Performance](../docs/performance.md). Targets and mechanisms are those of their time.

[Benchmarks](../docs/internals/bench.md#standard-workloads) defines the workloads, named T1 to T9 after their targets, and how each figure is taken.
[Scaling](fleet-measurements.md) has recovery time (T8) and memory (T10). Writes are 16, 32 and 64 KiB
in equal shares unless stated. Each command is that of the measured commit; today's runner uses TLS, relay and both front ends by default. Settings are the defaults, with checksums and three replicas, except that **TLS is off unless stated**, and that Firn does not clean during a peer's run. All
processes run on one machine without CPU affinity, and polling counts as CPU time.

| Machine | | Commit, unless stated |
|---|---|---|
| A | 32-vCPU VM, AMD Zen 5, 125 GiB | `36c7780` for T1, T3, T4 and T6; otherwise `bb25e8a` |
| B | 32-vCPU VM, AMD Zen 3 | `11c996a` |

**Both share their host.** Its load can halve every system's rate, and moves the p99.9 of `nbdkit null`, which stores
nothing, from 0.6 to over 100 ms. In [the worst case seen](release-measurements.md#a-bias-in-firns-favour), Firn did not sustain 30,000 writes/s.
Compare only figures that were measured alternately.

Figures are medians of three runs unless all runs are listed. Disks are files on tmpfs unless marked "on disk". The default is 16
servers of 8 disks, stripe width 128, and an aged volume of 8 GiB. Every Firn run ends with a durable
flush in the timed window and a data check. On loopback the agent fans out; between hosts it relays,
which [cost](receive-thread.md) about 10% of the rate when forced here.

## Many volumes

Commits `77667fd` and `26be2ab` on a 32-vCPU Zen 3 VM, with encryption, relay, vhost-user-blk and one agent, in one run of 15 s each. The null back end's p99.9 was 8 to 48 ms, so these runs do not show Firn's.

| Workload | `77667fd`: cores | `26be2ab`: cores | Target |
|---|---|---|---|
| 32 volumes with 300 writes/s each | 4.5 + 5.6 | 1.2 + 2.0 | 3.7: met |
| 100 volumes with 60 requests/s each | 1.6 + 2.6 | 1.0 + 1.7 | 2.1: missed |
| The same in `durable` mode | 2.5 + 3.2 | 1.4 + 2.4 | 4.2: met |

The targets are half of the cores that Vitastor took on a Zen 5 VM, or all of them in `durable` mode.

## Writes with and without TLS

These figures precede the [faster record layer](../docs/internals/rpc.md#encrypted-records). They are from commit `3e4a602` on 32-vCPU AMD EPYC VMs, through NBD. Ranges cover three runs of 8 s; the [journal](cost-of-the-fixes.md) lists them, and compares the previous release.
Latency is write plus flush from the scheduled time, with a flush every 8 writes. The agent relays, except for the commits, which use six disks and a volume of 1 GiB.

| | TLS, the default | Without TLS | Target |
|---|---|---|---|
| T1, 30,000 writes/s offered: writes/s | 29,900 | 29,900 | 30,000 |
| p99.9, ms | 37 to 104 | 24 to 40 | 1: **missed** |
| p99 durability lag, ms | 40 to 120 | 7 to 8 | 20: **missed with TLS** |
| Cores | 12.4 to 13.8 | 7.6 to 8.4 | |
| T4, Zipf at depth 32: writes/s | 34,200 to 35,600 | 40,500 to 43,000 | |
| T3, depth 1: commits/s | 5,700 to 7,200 | 6,400 to 6,600 | |

**With TLS and fan-out, a volume takes only 20,700 to 23,500 of the 30,000 writes/s** (on the cluster with the fault wrapper).
With TLS and relay, a volume of 2 GiB on 16 disks [also missed that rate](cost-of-fixes.md), at 24,900 to 27,700 (commit `c4f0800`).
Fan-out without TLS holds it, with a p99 durability lag of 12 to 66 ms.

```bash
bench/run_targets.py --peers none --duration 8 --peer-volume-gib 1 --set cluster.tls=true \
    --targets t1-wide-uniform,t4-wide-saturated,t3-fast
```

## A stalled disk and network jitter

The same commit and method, with TLS, relay and the fault wrapper. The stall's row covers its 2 s, and its p99.9 is that of the worst 0.5 s window.

| Load | Writes/s | p99.9, ms | Longest write, ms | p99 durability lag of the run, ms |
|---|---|---|---|---|
| T1 | 29,800 to 29,900 | 37 to 159 | 38 to 160 | 82 to 170 |
| T1 while one disk of 128 stalls for 2 s | 30,000 to 30,300 | 5 to 29 | 4 to 28 | 91 to 160 |
| T1 with 0 to 20 ms of jitter on every link | 29,500 to 29,600 | 70 to 128 | 71 to 128 | 110 to 160 |
| 1 MiB writes at depth 32 | 1,180 to 1,240 | 117 to 147 | 79 to 90 | 160 to 170 |
| The same with jitter | 1,010 to 1,210 | 107 to 157 | 66 to 106 | 180 to 250 |

During the stall, the agent's memory grew by at most 0.8 MB. **The lag under jitter misses its target of 100 ms.**
Jitter may cost 10% of the rate; in one run of three it cost the 1 MiB writes 15%.

```bash
bench/run_targets.py --peers none --duration 8 --set cluster.tls=true --set agent.replication=relay \
    --targets t2-wrapper-baseline,t2-disk-stall,t5-peak,t5-write-1m-baseline,t5-write-1m
```

## A well-filled cluster

The cluster [Full](../docs/internals/bench.md#standard-workloads) has 12 servers with one disk of 7 GiB each. Live data is 69% of a third of that: one aged volume of 6 GiB, and two idle ones.
Wide has the default 128 disks and ample space. The agent relays. The figures are from commit `009b79d`, in three runs of 10 s on a 32-vCPU AMD EPYC VM.
Its host withheld up to 0.8 cores in the first two NBD runs on Full, and under 0.04 otherwise. The [journal](release-measurements.md#full-and-wide-at-009b79d) lists every run.
The sections after this one were measured on release 0.1.0 or before it, unless stated.

| Zipf writes at 30,000/s, through NBD unless stated | Writes/s | p99.9, ms | Write amplification | Cores, agent + servers |
|---|---|---|---|---|
| Full | 29,900 | 37, 45, 62 | 1.55 | 2.5 + 5.2 to 7.1 |
| Full, vhost-user-blk | 29,900 | 39, 1.9, 0.91 | 1.59 | 1.5 + 5.1 to 6.4 |
| Full, beside 13,000 reads/s | 29,900 | 203, 56, 25 | 1.53 to 1.58 | 3.7 to 4.0 + 7.4 to 8.3 |
| The same, vhost-user-blk | **26,800**, 29,700, **27,500** | 1,147, 74, 842 | 1.55 | 2.6 to 3.1 + 6.5 to 6.8 |
| Full, closed loop at depth 32 | 41,200, 45,400, 37,400 | 5.5, 3.9, 3.9 | 1.59 | 2.8 + 9.2 to 12.0 |
| Full, for 75 s while a server dies and is rebuilt | 30,000 | 1,393, 233, 1,233 | 2.03 | 2.6 + 8.9 to 9.9 |
| Wide | 29,900 | 27, 44, 29 | 1.43 | 2.4 + 5.5 to 5.9 |
| Wide, beside 13,000 reads/s | 29,800 to 29,900 | 59, 54, 43 | 1.43 | 4.1 + 8.2 to 8.5 |

**Every open-loop run misses the p99.9 target** of 1 ms, or 0.5 ms with vhost-user-blk. Without reads or faults, the median 0.5 s window has 0.8 to 2.6 ms through NBD,
and single writes take as long as the p99.9. In shorter runs on Wide, such a pause came only [at the start of a burst](stream-offload.md#the-start-of-a-burst), while connections move to the I/O threads.
It is a regression: before those threads, the p99.9 was 2 to 19 ms.
Beside reads, vhost-user-blk also missed the rate in two runs. The p99 durability lag is 7 to 17 ms in T1, and meets its target of 20 ms.

The rebuilds took 22, 16 and 17 s, with 28,300 to 29,900 writes/s meanwhile. The eleven remaining servers have little free space, so writes can be [paced](../docs/internals/architecture.md#space).

Older figures on Full, from three runs of 10 s at `de2207f`: uniform writes have a p99.9 of 2.9 to 3.2 ms, and a server's pause of 2 s gives 2.1 to 15.6 ms.
Release 0.1.0, alternating with that commit, sustained 7,700 to 8,500 Zipf writes/s with a p99.9 over 25 s.

At a quarter of Full's size, with 750 Zipf writes/s and a snapshot every 2 s of which three are kept, write amplification is 1.94 (one run of 45 s).
With 90% live data on 12 disks of 1 GiB, 300 uniform overwrites/s continue at an amplification of 32; the longest takes 19 ms (one run of 25 s, loaded host).

One run each on the other clusters at `de2207f`, with Zipf writes at 30,000/s:

| Cluster | Writes/s | p99.9, ms | Write amplification | Server cores | Cores that the host withheld |
|---|---|---|---|---|---|
| Small | **28,200** | **612** | 1.41 | 8.0 | 8.8 |
| Tight | **26,300** | **1,325** | 2.40, at 1.4x space | **13.2**; the target is 8 | 5.7 |

```bash
bench/run_targets.py --peers none --duration 10 --rebuild-duration 65 --targets full
bench/run_targets.py --peers none --duration 10 --targets t1-wide-zipf,t1-wide-mixed,t1-small-zipf,t1-tight-zipf
```

On a scaled-down Tight, a write costs the servers 310 to 385 µs, against a [roofline](cleaning-cost.md) of 160 µs. The copies of tmpfs, which a device does not need, are 42% of it.

## A full block map (T1)

With the block map of a full 500 GB volume (`t1-large-map`, machine B, 7.5 s), the rate holds, but **p99.9 is 12, 68 and 58 ms**,
against nbdkit's 3 to 5. The first 0.5 s decide that, in which a new attachment touches its memory for the first time. The median window has 0.7 to 0.9 ms.

## Latency while disks and servers fail (T2)

T1 on machine A, in runs of 15 s. The figures cover the fault's 2 s, and p99.9 is that of its worst
0.5 s window. Single figures are the worst of three runs.

| Fault | Writes/s | p99.9, ms | Longest write, ms | p99 durability lag, ms | p99 of `volume sync`, ms |
|---|---|---|---|---|---|
| Two disks of one column stall | 30,000 | 2.3, 1.6, 1.1 | 1.7 | 7 | 8 |
| A server pauses | 30,000 | 1.6, 1.9, **3.1** | 2.4 | 22 | 27 |
| A server dies | 30,000 | **3.3, 3.8, 2.6** | 3.2 | 5 | 11 |
| Target | 95% | 2x T1 | 50 | 100 | 100 |

The agent's memory grew by at most 2.1 MB. **The p99.9 exceeds twice T1's in four runs of nine**; the other targets are met.

```bash
bench/run_targets.py --peers none --duration 15 --targets T2
```

One run of each fault, on machine B at commit `215409e`:

![Rate, p99.9 and undurable bytes during each fault](images/t2-faults.png)

## Flushes and reads under jitter (T5)

Every link has 0 to 20 ms of jitter. `volume sync` is from machine A; the durable flush (60 s) and the reads are from machine B.

| Measure | Result | Target |
|---|---|---|
| T1 in `durable` mode: p99 of a flush, ms | 55 | 100: met |
| p99 of `volume sync` beside T1 and 1 MiB writes, ms | 99 and **116** | 100: missed by the second |
| p99.9 of 16 KiB and 1 MiB reads, ms | 41 and 43 | 1.5x: met |

`volume sync` also connects to the agent through the jitter.

**A volume of 2 GiB reaches only 26,300 of the 30,000 writes/s under jitter**, and 1,276 MB/s with 1 MiB writes
(machine B, `36c7780`, `--volume-gib 2 --duration 10`). With less than 2.7 GiB of data, it [cleans through the agent](cleaner-backpressure.md).

```bash
bench/run_targets.py --peers none --duration 15 --targets t2-wrapper-baseline,t5-peak
bench/run_targets.py --peers none --targets t5-durable
bench/run_targets.py --peers none --duration 20 --targets t5-write-1m-baseline,t5-write-1m,t5-read-16k,t5-read-1m
```

## Reads beside 30,000 writes/s (T6)

Machine B, runs of 20 s, or 8 s with a fault. The writes keep their rate in all of them.

| Reads | Rate | Longest read, worst run | p99.9 of the writes, ms |
|---|---|---|---|
| 16 KiB, depth 1 | 1,031/s | 9.4 ms | 12, 1.1, 1.1 |
| The same under the four faults of T2 | 740 to 1,200/s | 9.7 ms; the target of 50 is met | 1.3 to 18 |
| 16 KiB, depth 32 | 24,107/s | 9.3 ms | **99, 25, 35**: the volume's thread is saturated |
| A backup scan | 531 MB/s | 32 ms | 6.6, 16, 8.2 |

```bash
bench/run_targets.py --peers none --duration 20 --targets t6-peak-depth-1,t6-peak-depth-32,untuned-backup-scan
bench/run_targets.py --peers none --duration 8 --targets t6-disk-stall,t6-column-stall,t6-server-pause,t6-server-kill
```

## Against Ceph, Vitastor and nbdkit (T3, T4, T6, T9)

Machine A, six disks, volumes of 4 GiB (1 GiB on disk), systems alternating. Only Firn's volume is aged.
**The peers' flushes wait for their servers, a stronger promise than `fast` mode.** Above depth 1 the
peers flush only at the end. Vitastor has no data checksums, and this Ceph release is old.
Rates are per second at depth 32 unless stated. Ratios are medians over the rounds, and bold ones miss their target.

| | Workload | Firn, with its range | Vitastor 3.0.8 | Ceph 16.2 | nbdkit | Target | Result |
|---|---|---|---|---|---|---|---|
| T3 | Commits at depth 1, `fast` | 10,972 (9,621 to 11,796) | 1,006 | 331 | 6,552 | 5x, 20x, 1.5x | 11x, 30x, 1.8x |
| T3 | The same, `durable`, on disk | 808 (655 to 1,212) | 521 | 126 | | 2x Vitastor | **1.8x** |
| T4 | Writes | 69,736 (69,684 to 70,382) | 16,967 | 8,182 | 103,794 | 3x Vitastor, 85% of nbdkit | 4.1x, **67%** |
| T4 | The same, per core | 5,661 | 2,103 | 434 | | 4x Vitastor | **2.7x** |
| T4 | Writes, on disk | 14,983 (12,645 to 17,124) | 3,976 | 2,258 | | 80% of a third of 2,981 MB/s | **55%** |
| T6 | 16 KiB reads at depth 1 | 3,746 (3,277 to 3,835) | 3,084 | 883 | 13,404 | 2x the better peer | **1.1x** |
| T6 | 16 KiB reads | 83,676 (75,100 to 88,734) | 35,590 | 37,214 | 152,556 | 2x the better peer | 2.2x |
| T9 | 4 KiB writes | 208,539 (188,947 to 225,084) | | | 219,779 | 80% of nbdkit | 102% |
| T9 | 512-byte writes | 256,404 (253,712 to 263,014) | | | 265,165 | 80% of nbdkit | 97% |
| T9 | 1 MiB sequential writes | 4,063 (1,478 to 4,085) | 815 | 1,454 | 3,208 | 2x the better peer | 2.8x |
| T9 | 1 MiB sequential reads | 3,502 (3,344 to 4,740) | 1,015 | 5,601 | 3,861 | 2x the better peer | **0.6x** |
| | Unaligned writes, 1.5 to 128.5 KiB | 66,118 (62,623 to 68,930) | fails | 7,430 | 84,346 | | |
| | Writes beside 70% reads | 16,866 (16,497 to 17,278) | 7,596 | 4,651 | 31,201 | | |
| | Four connections of depth 8 | 57,111 (54,833 to 58,312) | | | 366,090 | | |
| | Writes beside 20% discards | 75,541 (67,121 to 81,244) | | | 87,981 | | |

T4 used 12.3 cores. Its worst run had a longest write of 55 ms, a longest lag of 40 ms, and a write and space amplification of 1.33 and 2.28.
On the saturated disk, its p99.9 is 132 ms, against 92 for Vitastor and 38 for Ceph at their lower rates.
The slowest sequential run followed the 512-byte writes. It neared its space bound, probably while cleaning their fragments, and its longest write took 266 ms.

```bash
bench/run_targets.py --duration 60 --peer-duration 6 --targets t3-fast,t4-memory,t6-depth-1,t6-depth-32
bench/run_targets.py --duration 10 --peer-duration 5 --peer-volume-gib 1 --targets six-disks-on-disk
bench/run_targets.py --duration 5 --peer-duration 3 \
    --targets T9,untuned-unaligned-write,untuned-mixed,untuned-connections,untuned-discard
```

Vitastor joins as an [external peer](../docs/internals/bench.md#an-external-peer).
The ratios vary with the host's load. At commits `215409e` and `81daf12`, T3 had 5 to 13x Vitastor, T4 49 to 98% of nbdkit, and T6 at depth 32 1.8 to 2.1x.

## Front ends

`bench/run_frontends.py --duration 2` of commit `f806d54`, which `run_targets.py --frontends` has replaced, on an otherwise idle 32-vCPU AMD EPYC VM: 12 servers of one tmpfs disk, relay, one aged volume
of 4 GiB. Ranges are over three alternating runs of **only 2 s**. `firn bench` is the driver, so the figures exclude QEMU and a real guest's interrupt cost.

| | NBD | vhost-user-blk | With `--busy-poll` |
|---|---|---|---|
| T1: p99.9, ms; agent cores | 0.63 to 2.7; 2.3 to 2.4 | 0.46 to 0.55; 1.4 | 0.55 to 0.56; 1.2 to 1.4 |
| T1 with 13,000 reads/s: p99.9, ms | 2.4 to 5.7 | 4.7 to 7.6 | 0.9 to 32 |
| T3 `fast`: commits/s | 7,500 to 8,200 | 9,500 to 9,700 | 56,000 to 62,000 |
| T4: writes/s; agent cores | 39,000 to 45,000; 2.6 to 2.7 | 48,000 to 51,000; 1.8 to 1.9 | 48,000 to 52,000; 1.8 to 1.9 |
| T6: reads/s at depth 1 | 4,300 to 5,200 | 4,800 to 5,900 | 6,800 to 7,600 |
| T6: reads/s at depth 32 | 50,000 to 63,000 | 63,000 to 71,000 | 80,000 to 100,000 |
| T9: writes/s of 4 KiB | 142,000 to 167,000 | 252,000 to 275,000 | 230,000 to 333,000 |
| T9: reads/s; writes/s of 1 MiB | 2,400 to 2,900; 1,700 to 1,900 | 2,800 to 3,200; 2,200 to 2,400 | 3,000 to 3,500; 2,100 to 2,300 |
| Reads/s among as many writes of 1.5, 20 and 200 KiB | 11,300 to 11,900 | 10,700 to 13,600 | 12,800 to 14,000 |

vhost-user-blk misses T1 (0.5 ms on one core), T4 (100,000) and T9 (400,000). It meets T3 (three times NBD) only with a polling driver.

## Rooflines, and the causes of the misses

Microseconds per write of 38 kB, from profiles at depth 32. The linked journals have the commits, and each change's gain.
The profiles predate the [I/O workers](stream-offload.md), to which a saturated thread now moves its sockets. Sends now [copy their payload](../docs/internals/architecture.md#code).

| Stage | Thread | Cost | Limit, writes/s |
|---|---|---|---|
| Send to the NBD socket ([machine B](receive-thread.md)) | the client | 9 against nbdkit, 20 against Firn | 110,000 and 50,000 |
| Receive from it | the volume's, or an I/O worker | at most 17 | 60,000 |
| Checksum, and copy to the write buffer | the volume's | 6 to 10 | |
| Map, checkpoints, cleaner, log, RPC, replies | the volume's | 13 | 45,000 to 50,000 for both |
| Three TCP sends by reference | the volume's, or I/O workers | 27 | 150,000 on four threads |
| Three replicas: receive, checksum, write, compact ([machine A](server-cost.md#roofline)) | servers | 100; the copies alone need 50 | 10,000 per core |

| Miss | Cause |
|---|---|
| T3 `durable` | Half of a commit is [the disk's own time](server-cost.md#a-durable-commit), and most of the rest is wake-ups |
| T4 against nbdkit | At saturation the payload crosses the caches of several threads, which nbdkit avoids |
| T4 per core | The servers spend half of their time on wake-ups and [transfers between caches](server-cost.md#server-time-on-tmpfs) |
| T4 on disk | The cleaner and the cache flushes [share the disk](server-cost.md#throughput-on-a-disk). A volume this small also [trades 11% of its rate](cleaner-backpressure.md#both-changes-and-their-cost) for shorter pauses |
| T6 | A read waits for [wake-ups](read-workers.md#what-limits-reads-now) of the agent, a server and the client in series |
| T9 reads | The NBD socket, which also limits nbdkit. The peers' clients use none |

## Against the untuned version

Machine B, six disks, an aged volume of 2 GiB, commits alternating, runs of 10 s. The [journal](baseline.md) has the method.

| | Commit `2d391b4` | Commit `36c7780` |
|---|---|---|
| T1: writes/s | 13,841, 13,761, 13,429 | 29,934, 29,925, 29,921 |
| T1: p99.9, ms | 11,649, 11,783, 12,320 | 3.2, 0.61, 0.63 |
| T3: commits/s | 2,959, 3,423, 3,653 | 7,634, 7,494, 7,792 |
| T4: writes/s | 12,113, 14,416, 13,728 | 44,182, 44,158, 45,112 |
| T4: per core, with the CPU time of the data check | 3,210, 3,697, 3,608 | 3,915, 3,913, 4,017 |
| T4: longest write plus flush, ms | 17, 15, 18 | 13, 5, 6 |
| T6: reads/s at depth 32 | 25,024, 23,955, 30,188 | 67,859, 65,616, 75,493 |

## What each defence prevents

Machine A, commit `d0f5cab`, one run each: `bench/run_defences.py --repeats 1`.

![A disk stalls, with and without redirects](images/defence-stall.png)
![Jitter, with concurrent and with serial epochs](images/defence-jitter.png)
![One column against 43](images/defence-striping.png)

## Space and links

T7 is from machine B, in runs of 60 s: `bench/run_targets.py --peers none --targets T7`.

| | Measure | Result | Target |
|---|---|---|---|
| T7 | Rate after three overwrites, against an empty volume | 95%: 47,023 of 49,397 writes/s | at least 80% |
| T7 | Write amplification, uniform, 2x space | 1.36 | at most 1.4 |
| T7 | Write amplification, Zipf, 1.25x space | **2.48**, and the space peaks at 1.45x | at most 2.0 |
| T7 | Device bytes per byte of lone 16 KiB commits, 0.1 to 60 s apart, with three replicas and checkpoints ([method](checkpoint-cost.md)) | 4.75; simulated, 4.1 to 5.1 | at most 6 |
| T7 | Space of an idle volume | 1.14x live data | at most 1.25x |
| T10 | Server heap with the extents of 1 TB ([journal](disk-scheduling.md#server-memory)) | 54 to 69 MB | at most 100 MB |
| | Payload share of a hypervisor link capped at 249 MB/s, on separate machines, before 1 MiB entries ([journal](relay-replication.md)) | 98% | 85% |

In a [model](cleaning.md) of the Zipf workload, a cleaner that knows every block's write rate still reaches only 2.10.

## Applications

Commits per second on ext4, with the range of three runs. Machine B: `bench/run_applications.py --duration 10`.
At that commit, Firn could clean during the runs of the other systems, which favours it.

| | Firn `fast` | Firn `durable` | Ceph | nbdkit memory |
|---|---|---|---|---|
| pgbench | 3,268 (2,786 to 3,408) | 2,346 (2,303 to 2,472) | 819 (816 to 1,000) | 3,273 (3,000 to 3,477) |
| SQLite | 1,617 (1,303 to 1,776) | 933 (924 to 1,254) | 383 (226 to 385) | 1,742 (1,543 to 1,941) |
| Maildir | 2,296 (2,251 to 2,312) | 1,659 (1,487 to 1,694) | 397 (393 to 431) | 2,128 (2,069 to 2,135) |
