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

