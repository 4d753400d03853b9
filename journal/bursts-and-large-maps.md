# The start of a burst, full-size maps, and cleaning under jitter

## Problem

Three things kept a volume from its latency at 30,000 writes/s.

- The first half second after an idle period was 10 to 47 ms late, and decided the p99.9 of a whole run.
- A volume with the map of a full 500 GB carried 18,000 writes/s in one profile.
- With 0 to 20 ms of jitter, 1 MiB writes stopped for 150 ms at a time.

## Method

Unless stated, 16 cores of a 32-vCPU AMD Zen 5 VM whose other cores were compiling, 128 disks on tmpfs, an aged volume
of 3 GiB, and runs of 1 to 4 s. Binaries alternated on one cluster by restarting the agent. Rates of one binary differed
by up to 30%, and the first window's p99.9 by a factor of ten, so few of these rows prove a gain by themselves.

## The start of a burst

A profile of the first 30 ms showed the volume's thread zeroing pages for the write buffer in 40% of its samples. On these
VMs a page that the guest has not touched lately also faults on the host, and one thread gets about as much new memory as
the burst writes.

| Change | p99.9 of the first window after 5 s without writes, ms | Kept |
|---|---|---|
| None | 0.9, 1.4, 4.2, 11 | |
| One io_uring worker faults the next segment in; an idle cleaning pass ends when writes resume | 1.6, 7.5, 7.7, 8.2, 23, 51 (four under the profiler) | yes |
| Four segments at a time, and the memory stays for a minute | 1.6; after an agent restart, with no memory yet, 2.2, 3.5 and once 68 | yes |

**One background thread was a wrong guess.** It is no faster than the volume's thread, which caught up with it and then
faulted the same segment. Keeping the memory removes the cost for a volume whose bursts are less than a minute apart. It counts
towards `agent.memory_limit`, and is returned earlier under pressure.

The workers use `MADV_POPULATE_WRITE` and not `fallocate`, whose inode lock would block the volume's own allocation. Holes are
still punched on the volume's thread: a punch in flight could zero a segment that a resumed attachment has reused.

The first burst on a new cluster stays slow (33 to 68 ms), although the agent's own cold start takes 2 to 3 ms. Its servers then
create their threads and touch their buffers for the first time, on the same cores. That cause is inferred from the difference.

## A full-size map

Each checkpoint walks the extent table four times, and sends every column its manifest. By the pacer's estimates that is 30 ms for 125,000 extents,
and the 5% rule started one every 170 MB of log.

| Option | Verdict |
|---|---|
| Incremental manifests and directories | A format change, and a lost message would leak space. Not built |
| A checkpoint per 1/256 of the volume's space | A slow writer would keep a tail of gigabytes, which lengthens the failover of 30 volumes. Not built |
| At most 2% of the thread's estimated time | Chosen. It changes nothing for a slow writer |

The workload `t1-large-map` now keeps its 30,000 writes/s. The earlier 18,000 came from sparse disk files on a busy machine,
and the old code was not run under the new workload, so this change's share of the difference is unknown.

Loaded pages had no spare capacity, so the first write to each moved 7 kB to new memory. On a quiet Zen 3 VM, variants
alternating, six runs of 2 s each on new volumes:

| Variant | p99.9 of the first window, ms | Of the median window | Kept |
|---|---|---|---|
| Neither | 18, 20, 22, 24, 51, 451 | 1.0 to 3.7, and 407 | |
| 3% of spare capacity | 7, 7, 12, 20, 28, 30 | 0.6 to 1.4 | yes |
| Also no `fallocate` after a successful prefault | 11, 14, 17, 18, 29, 36 | 0.7 to 1.0 | no; commit 6d35b5d |

## Cleaning under jitter

`firn volume status` showed `cleaner_backlog`. A pass freed 1/64 of the volume and needs about four round trips, so with 35 ms
each it could free less than 1 GB/s on a small volume. A pass that lags now grows with its lag, up to 1/8, and has 128 victims
in flight instead of 32. Writes of 1 MiB went from 1,081 and 1,267 per second to 1,800, against 2,200 without jitter.

## Throughput

| Change | Writes/s without | With | Kept |
|---|---|---|---|
| The receive thread outlasts 32 ms without bytes instead of 2 (with the first changes above) | 52,100, 56,000 | 62,100, 58,900 | yes |
| The write buffer in huge pages (6 disks, 2 GiB) | 60,200, 57,100, 59,500 | 59,600, 56,400, 62,200 | no |
| A further sender per 3 MiB of backlog instead of 512 KiB, so that one thread sends all copies of an entry | 59,200, 61,700, 62,500 | 50,400, 54,700, 57,200 | no |
| The same, copying instead of splicing | the same | 40,900, 41,600, 42,700 | no |

The longest stalls at depth 32 had no receive thread: one delay of the loop ended it, the loop then took over the TCP sends, and
was too slow to earn the thread back.

A fifth of the senders' time is spent taking page references, which looked like contention between the three copies. Neither
huge pages nor fewer senders lowered the agent's 3.5 cores by more than they lowered the rate.

## A commit in `fast` mode

At depth 1 the volume's thread polls for about three quarters of its time, and the client runs for an eighth. The remaining 80 of 120 µs
are the two wake-ups of the client on an idle vCPU. nbdkit pays for four, in 172 µs, so about 1.5 times its rate is the limit
for a client that sleeps.
