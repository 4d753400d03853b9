# What the measurements of the release found

Measuring every figure again showed one regression and four gaps. The runs below used a 32-vCPU AMD Zen 5 VM, of which
other jobs kept up to 12 cores busy. Variants ran one after the other on new clusters, so small differences mean nothing.

## Recovery had slowed from 3.4 to 5.6 s

The recovery code had not changed. A profile of all processes during a failover had two causes.

| Change | Failover, s | Share of the profile |
|---|---|---|
| None | 5.96, 5.56, 5.69 | 36% zeroing pages, 30% waiting for a kernel lock |
| A disk lists two extents at a time instead of eight | 4.87 | 8% and 50% |
| The benchmark also reads its disk files once before the crash | 2.85 | |

Four disks per thread had up to 256 MiB of buffers in flight, and the pool keeps 32 MiB. So the servers kept faulting in new memory, probably
at a higher cost since disk buffers became huge pages (`server-cost.md`). A limit per thread would fit the pool exactly, but a stalled disk could then hold all of it.

The lock belongs to the kernel's page lists, and the first read of a tmpfs page takes it. Sixteen servers in one kernel contend for it, and
direct reads of a device never take it. **The last row therefore changes the benchmark, not the product.**

The third run of that benchmark used to end with a reset connection, which looked like a crash of the agent. The machine was out of
memory: nothing is cleaned, so every tail left 26 GB in tmpfs. Each measurement now has its own cluster.

## Writes of 512 bytes slowed down as they went on

A page of the map was one array, which such writes grow to 256 KiB. Moving its tail was 23% of the agent's profile.

| Option | Writes/s in three consecutive runs of 3 s | Verdict |
|---|---|---|
| One array | 176,000, 139,000, 125,000; nbdkit 223,000 to 235,000 | |
| Arrays of at most 1,024 fragments | 232,000, 265,000, 184,000; nbdkit 191,000 to 239,000 | Chosen |
| Gaps within one array | | Every reader would have to skip them. Not built |
| Fixed sector ranges | | Splits fragments, and so changes what is stored. Not built |

A page with writes of 16 to 64 KiB has about 900 fragments, and stays one array.

## Four connections were slower than one

The receive thread started for a socket above 500 MB/s, which none of the four reached. The rates of a loop's sockets now add up.
Writes/s rose from 30,800 (29,900 to 32,400) to 41,100 (38,300 to 42,200), while one connection stayed at 53,000.

## Large reads under jitter

Some windows had a p99.9 of 157 ms instead of 42, which is four round trips.

**Wrong guess: the handshakes of a read worker that starts late.** A longer sample before starting one changed nothing. A longer run then showed
the slow windows for six seconds in a row, as long as the idle volume was cleaning. The limit on large reads fell to 3 MiB for any append,
although it exists to protect the writes of clients. It now follows those.

| | p99.9 of 1 MiB reads, runs of 12 s, ms |
|---|---|
| The limit follows all appends | 245, 155, 147 |
| It follows the writes of clients | 72, 51, 56 |

## Single pauses of 150 ms at full speed

Some saturated runs on volumes of 2 GiB had one write of 147 to 176 ms. After a checkpoint that neither advanced the log nor lowered the
dead bytes, the next one waited 100 ms. Both hold while `cleaner_backlog` stops the writes and the cleaner empties more than the checkpoint deleted.
The wait is now 5 ms in that state. In the simulator the longest write fell from 109 to 49 ms (`CleanerBacklogTest`). It is not the only cause: a later run
on a busy host had a write of 374 ms, which was not traced.

## Bursts of connections to etcd

Each read that had waited 2 s refreshed the memberships by itself. Writing a scenario for that showed a worse effect: the read waited for its
refresh, so without etcd it ended after 4.0 s although its disk had answered after 2.5 s.

Sharing one refresh alone would have made that wait up to two etcd timeouts. So the periodic refresh now runs in the background, once per volume.
Only a read that every member has refused waits, for a shared refresh that started after the last refusal. In `WaitingReadTest`, 100 reads
caused 321 requests in 7 s before; it now allows 25.

## A bias in Firn's favour

An idle volume starts to clean after 5 s, which overlapped the peers' runs and gave Firn's next run less garbage. The benchmark now prevents that.
nbdkit's p99.9 in T1 fell from 1.0 to 1.4 ms to 0.5 to 0.8 ms, though on another day, so twice nbdkit is now a harder target.

Firn's own p99.9 was worse in those runs, so 42f157c and bb25e8a alternated on a Zen 3 VM for 30 s each. Its host withheld much of the CPU time in the first two rounds. No regression shows.

| Round | Seconds that the vCPUs waited | Writes/s, uniform | p99.9 in ms, uniform | Zipf | nbdkit, uniform |
|---|---|---|---|---|---|
| 1, old and new | 1,191 and 971 | 24,011 and 26,057 | 7,481 and 4,692 | 18,469 and 3,489 | 216 and 106 |
| 2 | 681 and 349 | 23,196 and 29,962 | 8,709 and 36 | 864 and 1,605 | 14 and 4.5 |
| 3 | 19 and 5 | 29,974 and 29,958 | 1.4 and 1.9 | 10 and 7.1 | 4.0 and 3.4 |

## Full and Wide at 009b79d

`bench/run_targets.py --peers none --duration 10 --rebuild-duration 65` on a 32-vCPU AMD EPYC VM without other work, with relay and default settings.
Each round on Full had a new cluster, and ran its rows in the order below. Wide had one cluster. The runner has no option for vhost-user-blk, so
a wrapper attached the same volume with `--protocol vhost-user-blk`, wrote for 1 s, and ran the same workloads with `--segment-size 4K`.
Every run passed its data check. The vCPUs waited 22.2, 1.3 and 2.4 s in the rounds on Full (215, 186 and 185 s long), and 1.4 s on Wide (111 s).

| Workload | Writes/s | p99.9, ms | Of the median window | Longest write, ms | p99 lag, ms | Steal, cores |
|---|---|---|---|---|---|---|
| Full, Zipf | 29,918, 29,890, 29,906 | 37.2, 44.6, 61.9 | 2.56, 0.93, 0.85 | 37, 44, 62 | 14, 7.4, 8.1 | 0.79, 0.00, 0.00 |
| With reads | 29,881, 29,885, 29,932 | 203, 55.6, 25.2 | 39, 22, 4.0 | 203, 55, 26 | 8.5, 8.0, 7.9 | 0.49, 0.01, 0.01 |
| Zipf, vhost-user-blk | 29,900, 29,904, 29,883 | 38.8, 1.85, 0.91 | 1.06, 0.54, 0.41 | 38, 2.6, 2.3 | 17, 8.1, 8.6 | 0.03, 0.00, 0.00 |
| With reads, vhost-user-blk | 26,842, 29,651, 27,539 | 1,147, 74.4, 842 | 791, 11, 318 | 1,146, 75, 842 | 9.8, 9.1, 9.1 | 0.03, 0.00, 0.01 |
| Saturated | 41,241, 45,369, 37,435 | 5.51, 3.87, 3.87 | 3.8, 3.3, 3.5 | 6.7, 3.7, 3.6 | 42, 51, 19 | 0.03, 0.01, 0.02 |
| Rebuild, done in 22.1, 15.6, 17.1 s | 29,981, 29,985, 29,980 | 1,393, 233, 1,233 | 159, 4.1, 18 | 1,400, 237, 1,232 | 33, 22, 29 | 0.03, 0.01, 0.02 |
| Wide, Zipf | 29,895, 29,921, 29,896 | 26.7, 44.0, 28.6 | 1.02, 0.84, 0.97 | 27, 44, 29 | 13, 11, 9.6 | 0.01, 0.01, 0.01 |
| With reads | 29,851, 29,809, 29,914 | 58.7, 53.5, 43.0 | 15, 12, 2.3 | 59, 53, 43 | 7.7, 7.3, 7.1 | 0.02, 0.02, 0.02 |

The reads' p99.9 was within 3% of the writes' in every run. The pauses of 27 to 62 ms through NBD occur without steal, and were not traced.
`de2207f` had a p99.9 of 2.1 to 3.7 ms on Full and 6.5 ms on Wide, in a separate series. `stream-offload.md` saw 12 to 54 ms after its change, which makes the hand-off the first suspect. [It was traced since](stream-offload.md#the-start-of-a-burst).

An earlier series alternated with release 0.1.0 on Wide, and gave no figures: the wrapper failed while printing five runs, and one run timed out.
Its vCPUs waited 130 to 965 s per run. Small, Tight, and vhost-user-blk on Wide were not measured.

## Left

- Beside 30,000 writes/s, reads at depth 32 saturate the volume's thread, and the writes fall behind. Its profile is flat: the largest
  item is checksum and copy, at 12%. A priority for writes would only move the delay to the reads of the same guest.
- A cleaning pass waits up to 250 ms for a compaction on a stalled server. A volume whose spare space lasts less than that pauses.
  Giving up sooner would abandon an extent for every brief delay.

## Release 0.2.0

Four series, each on its own 32-vCPU AMD EPYC VM (family 25, model 1: Zen 3, no AVX-512; Linux 6.18) without other work. All have encryption and relay, and use vhost-user-blk unless stated.
A wrapper called the functions of `bench/run_targets.py` with a duration per workload. Each round had a new cluster, and ran its rows in the order shown. Cells list every run. Every completed run passed its data check.

### What the runs showed

- **The [rebuild's pacing](rebuild-pacing.md) gained nothing here.** The p99.9 was 747 ms before it, in one run on another VM, and 814 and 1,007 ms after. Samples with `cleaner_backlog` fell from 35 of 450 to 13 and 14 of 540,
  and the rebuild from 16 s to 14 and 13. The queue forms 7 to 8 s after the kill, grows for about 5 s and drains for 13. All of it is `issue_delay`. The volume's thread is the suspect; there is no profile.
- **Beside reads,** 9 to 37 of 120 windows had a write above 10 ms, in episodes of a few seconds. The longest write equals the longest `issue_delay`, and almost no sample shows backpressure.
- **Steal time decides the worst run.** Two rounds lost up to 7.4 cores to the host. They are reported and were not repeated. Steal was sampled per run, so its coincidence with the slow windows is inferred.
- **`t11-fleet-overload` did not finish,** twice: an agent no longer answered. The second time, the kernel's log showed four out-of-memory kills; the last two processes had 0.8 GB each, and tmpfs had 4 GB left.
  The benchmark's sparse disks of 256 GiB never discard, and outgrew the 128 GiB machine. Why they grow that far was not traced.
- **`t2-disk-stall` began with a pause of about 50 ms** in all three runs, before its fault. It was not traced.
- **Fleet's light load** took 2.6 cores after a null run, and 6.8 directly after the busy load. The cleaning of the 16 volumes that had just become idle is the likely cause.
- **Vitastor was not measured:** it needs a build from source, which these VMs did not get. The manual cites the series that compared it with `77667fd` on 18 cores of Zen 5, as medians of three runs of 6 s. There, `77667fd` had 32,900 writes/s
  and 2,600 `durable` commits/s through NBD, and Ceph 7,500 and 550. Whether `durable` commits have slowed since, or only the processor differs, is open.
- A first series measured only the baseline, because the VM lacked the runner's programs. It had 11,581, 11,150 and 10,866 writes/s in 10 s at 30,000 offered, and 11,398, 11,242 and 11,944 in a closed loop.

### Full, alternating with two older commits

The baseline had Full's disks and aged volume, but no idle volumes, encryption or relay, and used NBD with the client of `828869bf`. Steal was at most 0.08 cores.

| Commit | Load, seconds | Writes/s | p99.9, ms | Null back end | Longest write | p99 lag | Agent cores | Server cores | Amplification |
|---|---|---|---|---|---|---|---|---|---|
| `828869bf` | Zipf, 60 | 29,980; 29,982; 29,981 | 0.85; 2.26; 1.70 | 3.1; 2.8; 2.8 | 3.0; 4.0; 4.5 | 8.8; 9.3; 11 | 1.68; 1.69; 1.72 | 5.03; 5.15; 5.30 | 1.46 |
| | Mixed, 60 | 29,980; 29,994; 29,972 | 18; 82; 69 | 3.1; 4.1; 2.6 | 19; 84; 70 | 9.6; 12; 12 | 2.54; 2.57; 2.59 | 6.91; 7.26; 7.38 | 1.44 |
| | Pause, 15 | 29,929; 29,943; 29,915 | 2.5; 5.2; 4.0 | | 4.0; 5.6; 3.8 | 16; 16; 17 | 1.71; 1.68; 1.72 | 5.00; 4.97; 5.23 | 1.37 |
| | Saturated, 20 | 39,798; 41,031; 41,064 | 6.3; 5.7; 4.4 | | 13; 16; 5.5 | 77; 89; 65 | 2.09; 2.16; 2.10 | 9.69; 11.9; 9.29 | 1.49 |
| | Zipf, NBD, 60 | 29,981; 29,985; 29,976 | 11.5; 58; 44 | 3.2; 4.3; 3.2 | 16; 60; 48 | 9.4; 12; 8.9 | 1.69; 1.72; 1.69 | 5.03; 5.32; 4.99 | 1.46 |
| | Rebuild, 45 | 29,977 | 747 | | 750 | 54 | 1.79 | 7.53 | 1.67 |
| `77667fd` | Zipf, 15 | 27,172; 25,817; 26,723 | 1,539; 2,415; 1,811 | | 1,538; 2,414; 1,810 | 69; 72; 82 | 2.66; 2.58; 2.65 | 11.4; 11.0; 11.2 | 1.56 |
| | Mixed, 10 | 28,077; 25,352; 23,729 | 660; 1,786; 2,633 | | 660; 1,786; 2,632 | 47; 46; 36 | 3.69; 3.43; 3.25 | 11.4; 10.4; 9.86 | 1.56 |
| | Saturated, 10 | 31,203; 29,127; 28,553 | 8.9; 13; 10.5 | | 17; 18; 9.3 | 88; 97; 92 | 2.62; 2.61; 2.58 | 11.2; 11.2; 10.7 | 1.54 |
| `2d391b4` | Zipf, 5 | 13,010; 14,484; 11,738 | 6,510; 5,340; 7,761 | | | | 0.99 | 2.81; 2.82; 2.70 | |

### Commit 03cda8af

| Load, seconds | Writes/s | p99.9, ms | Null back end | Longest write | p99 lag | Agent cores | Server cores | Amplification | Steal, cores |
|---|---|---|---|---|---|---|---|---|---|
| Full, Zipf, 60 | 29,977; 29,985; 29,982 | 1.26; 1.04; 147 | 3.5; 4.3; 3.0 | 3.6; 2.5; 150 | 8.8; 9.0; 42 | 1.65; 1.69; 1.75 | 4.93; 5.12; 6.07 | 1.46 | 0.00; 0.00; 0.81 |
| Mixed, 60 | 29,983; 30,002; 29,521 | 57; 83; 1,020 | 2.5; 4.1; 4.0 | 61; 83; 1,019 | 12; 12; 13 | 2.47; 2.60; 2.58 | 6.84; 7.43; 7.42 | 1.44 | 0.01; 0.02; 0.22 |
| Rebuild, 54; done in 14.2, 13.2, 44.8 | 29,979; 29,980; 27,686 | 814; 1,007; 4,772 | | 828; 1,009; 4,770 | 62; 61; 66 | 1.81; 1.80; 1.77 | 7.69; 7.85; 7.92 | 1.65; 1.68; 1.59 | 0.09; 0.01; 2.54 |
| Crowded, 360 | 4,196, and 1,799 reads | 3.4; reads 12.7 | | 36 | 21 | 1.33 | 1.81 | 1.22 | 0.02 |
| Fleet, busy, 20 | 19,140 | 8.2 | | 16 | 29 | 3.43 | 8.94 | 1.46 | 0.03 |
| Fleet, light, 20 | 2,511 | 62 | | 61 | 130 | 1.75 | 5.08 | 1.26 | 0.01 |

The failover of 500 GB took 4.24, 3.94 and 4.36 s, and reading its map of 237 MB 8.3, 7.1 and 9.9 s. The agent then had 352 MB.

### Commit a7a4c54a

The first six rows have 128 disks with the fault wrapper. For stalls, the figures in parentheses cover the fault's windows.

| Load, seconds | Writes/s | p99.9, ms | Longest write | p99 lag | Agent cores | Server cores | Steal, cores |
|---|---|---|---|---|---|---|---|
| No fault, 10; null 4.9, 11.8, 3.2 ms | 29,788; 29,900; 29,914 | 2.6; 16.5; 3.5 | 3.2; 18; 3.7 | 11; 15; 11 | 1.75; 1.84; 1.74 | 7.45; 8.32; 7.41 | 0.01; 1.44; 0.01 |
| Disk stall, 10 | 29,896; 28,483; 29,880 (30,000; 28,566; 29,999) | 47; 539; 48 (2.2; 152; 1.2) | 47; 538; 50 (1.6; 151; 0.7) | 18; 56; 13 (39; 66; 18) | 1.73; 1.71; 1.70 | 6.78; 7.78; 6.54 | 0.01; 7.39; 0.01 |
| Column stall, 7 | 29,865; 29,886; 29,854 (30,000; 30,823; 30,000) | 4.1; 77; 5.3 (2.8; 74; 5.3) | 3.8; 76; 4.7 (1.8; 74; 4.4) | 12; 35; 11 (15; 35; 17) | 1.77; 1.83; 1.74 | 7.62; 8.64; 7.40 | 0.01; 3.94; 0.01 |
| Jitter, 10; p99 of `volume sync` 142, 147, 158 ms | 29,668; 29,627; 29,619 | 13.4; 20.7; 5.6 | 14; 20; 6.1 | 77; 85; 79 | 1.82; 1.88; 1.79 | 8.09; 9.00; 7.68 | 0.01; 2.95; 0.01 |
| 1 MiB writes, 6 | 1,641; 1,634; 1,601 | 117; 64; 74 | 92; 39; 54 | 200; 99; 110 | 2.57; 2.49; 2.50 | 16.8; 15.7; 16.4 | 0.98; 3.27; 2.72 |
| The same with jitter | 1,474; 1,481; 1,439 | 74; 71; 73 | 61; 52; 61 | 180; 180; 200 | 2.21; 2.20; 2.18 | 13.0; 12.8; 12.7 | 0.39; 0.18; 1.02 |
| Wide, Zipf, 30; null 3.3 ms | 29,971 | 1.06 | 2.3 | 8.3 | 1.69 | 5.86 | 0.01 |
| Wide, mixed, 20 | 29,958 | 21 | 21 | 8.1 | 2.68 | 8.09 | 0.01 |
| Wide, saturated, 8 | 40,176 | 3.8 | 3.3 | 17 | 2.09 | 9.20 | 0.02 |
| Small, Zipf, 30; null 3.2 ms | 29,969 | 1.57 | 3.0 | 9.5 | 1.71 | 5.84 | 0.01 |
| Fleet, busy, 20; null 8.1 ms | 19,107 | 9.8 | 19 | 33 | 3.53 | 8.65 | 0.65 |
| Fleet, light, 20; null 59 ms | 2,562 | 11.8 | 12 | 19 | 0.85 | 1.76 | 0.01 |
| Six disks, 3 GiB, saturated, 6 | 40,744; 44,757; 36,692 | 8.7; 7.1; 10.5 | 11; 16; 13 | 190; 170; 200 | 1.86; 1.99; 1.85 | 7.19; 7.31; 7.09 | 0.01 |
| The same without TLS, alternating | 45,168; 42,240; 45,255 | 5.5; 4.8; 4.7 | 5.5; 4.4; 4.2 | 74; 140; 150 | 1.73; 1.70; 1.75 | 7.25; 7.44; 7.36 | 0.01 |

One failover of 500 GB took 4.13 s, and one restart 1.68 s.

Against Ceph, with a steal of at most 0.01 cores in Firn's runs. Cores are the highest of the runs: agent + client + servers for Firn, and client + servers for Ceph. Volumes have 4 GiB, or 1 GiB on the disk.

| Load | Firn, per second | p99.9, ms | Cores | Ceph, per second | p99.9, ms | Cores |
|---|---|---|---|---|---|---|
| Commits, `fast` | 6,165; 6,922; 6,262 | 2.0; 1.9; 1.9 | 0.9 + 0.3 + 0.9 | 519; 567; 536 | 3.8; 3.9; 4.6 | 0.3 + 1.6 |
| Commits, `durable` | 1,614; 1,505; 1,511 | 6.0; 5.9; 7.4 | 0.9 + 0.1 + 1.1 | | | |
| Writes, depth 32 | 37,996; 37,307; 40,390 | 9.3; 8.3; 9.0 | 1.9 + 0.5 + 7.1 | 8,005; 7,885; 8,121 | 10; 11; 9.5 | 1.7 + 17.9 |
| Reads, depth 1 | 4,601; 4,190; 5,055 | 1.8; 2.1; 1.8 | 0.9 + 0.1 + 0.6 | 2,427; 2,115; 2,619 | 1.2; 1.8; 1.2 | 0.5 + 0.6 |
| Reads, depth 32 | 62,807; 62,655; 63,744 | 2.4; 2.6; 2.4 | 2.5 + 0.3 + 2.8 | 31,183; 29,619; 29,548 | 2.7 | 3.1 + 7.6 |
| 1 MiB writes | 1,631; 1,588; 1,424 | 40; 33; 42 | 1.8 + 0.4 + 6.8 | 1,178; 1,156; 1,169 | 55; 54; 52 | 1.4 + 9.2 |
| 1 MiB reads | 5,190; 5,037; 5,186 | 12; 14; 12 | 3.9 + 0.8 + 5.2 | 4,446; 4,327; 4,374 | 27; 27; 25 | 3.1 + 7.0 |
| 4 KiB writes | 215,185; 196,758 | 1.1 | 1.5 + 0.5 + 3.6 | | | |
| 512-byte writes | 233,868 | 2.2 | 1.0 + 0.3 + 1.1 | | | |
| NBD, one run each: `fast` commits; writes; 4 KiB writes | 4,752; 28,511; 156,642 | 2.2; 6.3; 1.4 | | | | |
| On disk: commits, `durable` | 1,400; 1,323; 1,105 | 4.5; 4.9; 8.8 | 0.9 + 0.1 + 1.1 | 383; 327; 370 | 11; 12; 5.0 | 0.2 + 1.2 |
| On disk: writes; the raw disk allowed 33,956, 33,899, 18,226 | 7,020; 7,811; 15,870 | 1,174; 250; 47 | 1.0 + 0.2 + 1.8 | 3,356; 2,087; 2,084 | 21; 35; 36 | 0.8 + 7.4 |
| 32 volumes, `fast` | 9,578; 9,577; 9,576 | 2.2; 2.1; 1.9 | 1.2 + 1.8 + 2.1 | 9,495; 9,501; 9,348 | 583; 459; 518 | 3.0 + 17.6 |
| 100 volumes, `fast`: writes | 4,158; 4,196; 4,210 | 45; 6.6; 4.3 | 1.0 + 1.1 + 1.6 | | | |
| 100 volumes, `durable`: writes | 4,175; 4,191; 4,197 | 12.5; 12.7; 10.5 | 1.3 + 1.2 + 2.3 | 4,191; 4,181; 4,174 | 37; 40; 30 | 2.8 + 11.6 |

Not measured again: Tight, uniform offsets and idleness on Full, a full block map under load, reads during faults, T5 in `durable` mode and on 2 GiB, T7's other clauses, neighbours, applications, and separate machines.
[The earlier figures](earlier-figures.md) and [those of large clusters](fleet-measurements.md) have their last results.
