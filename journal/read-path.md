# Reads, and the servers' share of a write

## Problem

16 KiB reads were no faster than those of the peers, 1 MiB reads were slower, and the servers spent 110 to 135 µs
on a write of 38 kB. In profiles, waking another thread was the largest item of the agent (29% at depth 32) and
16 to 21% of the servers.

## Method

Six servers with one tmpfs disk each and an aged volume of 2 GiB, on a 32-vCPU AMD Zen 5 VM with a load average of
20 to 60. Alternating runs were useless there, and also on a second VM that ran nothing else: one configuration
gave 12,000, 42,000 and 14,000 reads/s. So **two clusters ran at the same time**, one with the change, four times
for 1 or 2 s with their roles swapped, at a raised scheduling priority. Two equal clusters then differed by up to
20% in rate at depth 1, and by a few percent in CPU time at a fixed rate. The table has medians.

## Each change by itself

| Change | Measure | Without | With | Kept |
|---|---|---|---|---|
| Prefer a member that was sent a request within 50 µs | 16 KiB reads/s, depth 32 | 24,300 | 28,400 | yes |
| The same | Server µs per read | 58 | 45 | |
| The same within 200 µs instead of 50 | 16 KiB reads/s, depth 32 | 29,100 | 28,400 | no |
| One request for the fragments of one disk | 1 MiB reads, MB/s | 1,400 | 1,640 | yes |
| The same | 16 KiB reads/s, depth 32 | 29,200 | 27,700 | |
| Among equal members, prefer one used within 1 ms | 16 KiB reads/s, depth 1 | 2,230 | 2,510 | yes |
| Servers poll while a small transfer is in flight | The same | 2,260 | 3,290 | yes |
| The last two together | The same | 2,300 | 3,750 | |
| Servers poll whenever waits are short (100 µs) | The same, in two series | 4,400; 1,720 | 5,080; 1,790 | no |
| 6 MiB of large reads in flight instead of 3 | 1 MiB reads, MB/s | 1,560 | 1,570 | no |
| 1.5 MiB instead of 3 | The same | 1,500 | 920 | no |
| Checksum a block's source before copying it, with the C library's copy | Server µs per write | 129 | 124 | yes |
| `SO_RCVLOWAT` for the rest of a large frame | The same | 128 | 128 | no |
| 2 compaction reads in flight instead of 16 | The same | 128 | 132 | no |
| Compaction reads span gaps of 128 KiB instead of 32 | The same | 132 | 139 | no |
| `pread` and `pwrite` on the event loop instead of io_uring | The same | 129 | 101 | no |

Large reads also take their permits in groups of 1 MiB. With a permit per fragment, each reply released one
more request, which then needed a send and a wake-up of its own. That change was not measured alone.

**The blocking calls show what tmpfs costs.** It refuses `RWF_NOWAIT`, so io_uring hands every transfer to a
kernel worker: 22% of the servers' time, and three of four context switches of a read. Direct I/O to a block
device needs no worker, and a blocking call would let one stalled disk stop the others. Using it for tmpfs alone
would improve only benchmarks.

**Polling needs an idle core.** At normal priority with 41 runnable threads, it gave 5,240 reads/s against 5,910.
It is off below 8 cores, and for a disk that is usually slower than the poll.

## Wrong guesses

- In alternating runs `SO_RCVLOWAT` seemed to save 15%, twice. The simultaneous runs showed nothing.
- The limit of 3 MiB in flight looked like the cap on sequential reads. The cap is the volume's thread, which
  receives, verifies and copies every byte. Read-ahead cannot help a client that already keeps 32 requests in
  flight, and was not built.
- An earlier attempt at polling on the servers lost 25 to 40% (`hot-path.md`). This one yields the processor in
  each round, so the kernel worker can run on it.

## What limits them now

[Read workers](read-workers.md) later took the reads off the volume's thread.

A server's time per write is about 21% receiving, 17% framing and checksums, 25% tmpfs and 20% scheduling. Receiving
directly into the block layout would save one of its three copies.

A durable commit on a virtual disk without FUA is three writes and about 2.5 cache flushes. Three parallel `O_DSYNC`
writes of 40 KiB took 293 µs there, against 740 to 1,180 µs for a commit (a Zen 3 VM, three runs); the rest is two NBD round trips and the
wake-ups of agent, servers and kernel. Polling for 2 ms in the agent gave 1,430 commits/s against 1,150, for 0.97
cores instead of 0.28. Polling in the servers as well gave 1,530 for 6.4 cores. Neither is a default.
