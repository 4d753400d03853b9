# The write path, from the baseline to the sender threads

## Problem

The first version served 13,000 writes/s of 38 kB against a need for 30,000, with the volume's thread
at 100%. `nbdkit -t 1 null`, which only receives, reached 76,000 on the same machine.

Unless stated otherwise, figures are from a quiet 32-vCPU AMD Zen 3 VM, six servers with one tmpfs
disk each, a 1 or 2 GiB volume that was filled and overwritten, depth 32, and **one run of 2 or 3 s**.
Repeats of one configuration differed by 10 to 15%, so smaller differences mean nothing.
`baseline.md` has the alternating comparison of the end result.

## Roofline

Per write of 38 kB on that machine, from profiles:

| Stage | Cost | Limit for one thread |
|---|---|---|
| Receive from the Unix socket: copy, free the buffers, wake the client | 12 µs | 83,000/s |
| Checksum, and copy to the write buffer | 7 µs | 140,000/s |
| Map update, entry, RPC bookkeeping, replies, waking a sender | 9 µs | 110,000/s |
| **The volume's thread: the three above** | **28 µs** | **36,000/s** |
| Three TCP sends, copying / by reference | 62 / 40 µs | spread over the senders |
| Three servers: receive, frame, tmpfs write, wake-ups | 110 to 135 µs | spread over the servers |
| Checkpoints | at most 5% of the bytes, by construction | |
| Cleaning | see `cleaning.md` | |

Waking an idle vCPU costs the waker 5 to 20 µs. That made wake-ups, not copies, the first thing to fix
on the servers.

## Each change by itself

Each row is measured against the configuration just before it.

| Change | Before | After | Kept |
|---|---|---|---|
| `memmove` instead of `std::ranges::copy`, which g++ 12 compiles to a byte loop | 27% of the thread | 3 to 13% | yes; in the baseline |
| Sends through `IOSQE_ASYNC` | 13,200/s | 16,100/s | no: cannot splice |
| Sends on a thread pool | 13,200/s | 16,500/s | yes |
| Waking a sender at a backlog of 200 KiB instead of 512 | 19,400/s | 16,500/s | no |
| `RWF_DSYNC` instead of write and sync, together with polling | 16,500/s | 19,400/s | yes |
| Polling for 200 µs on the agent: commits at depth 1 | 3,750/s | 6,600/s | yes |
| Not receiving on a socket while a sender holds its lock | 15,900/s | 22,400/s | yes |
| `vmsplice` and `splice` from the write buffer | 22,400/s, senders 1.38 cores | 24,300/s, 0.97 cores | yes |
| Non-temporal stores into the write buffer | 24,300/s | 27,700/s | yes |
| Non-temporal stores when the server frames blocks | 27,700/s | 25,800/s | no |
| Reno instead of the machine's BBR | 39,500/s, agent 4.6 cores | 38,000/s, 3.1 cores | yes |
| Entries of 512 KiB instead of 256 | 4,240 writes/s per core | 4,850 | |
| Entries of 1 MiB instead of 256 KiB | 4,240 writes/s per core | 5,610 | yes |
| A 1 MiB NBD receive buffer instead of 256 KiB | 25,800/s | 23,700/s | no |
| Pinning client, volume thread, senders and servers | 15,900/s | 15,300/s | no |
| A thread that receives from NBD ahead of the volume's thread | 37,200/s, agent 2.3 cores | 38,000/s, 3.1 cores | no; commit 719c8b2 |
| Servers poll for small disk transfers: durable commits | 2,340/s | 1,760/s | no; commit 719c8b2 |
| Servers poll whenever busy: reads at depth 1 | 4,390/s | 2,670/s | no |
| Small sends on the pool while the loop is saturated: reads at depth 32 | 38,400 and 40,800/s | 37,800 and 40,800/s | no |

The rows from Reno to the receive thread used sequential writes, to keep the cleaner out.

## Wrong guesses

**"The senders are the limit."** After adding them, the rate hardly moved, and the volume's thread was
only 70% busy. It was asleep in `lock_sock`: a receive on a socket waits for a `sendmsg` of megabytes
that another thread has under way. `IOSQE_ASYNC` has the same problem. The loop now polls such a
socket, which takes no lock, and receives between two sends. This was the largest single gain.

**"Polling helps wherever a wake-up follows."** On the servers it cost 25 to 40%. The scheduler of these
VMs usually queues a woken thread on the waker's processor (the kernel's I/O workers waited for a
processor for as long as they ran), so a polling server delays the very worker that it waits for. The
agent's poll loop therefore calls `sched_yield`.

**"A receive thread will approach nbdkit."** It should have halved the work of the volume's thread. But
the client's socket buffer holds only five writes, so the client sleeps and wakes for each batch, and
both threads ended up polling for it. The client used half a core, against a whole one with nbdkit.
A shared-memory front end (vhost-user-blk) removes that socket, and is the next lever.

**`SEND_ZC` and registered buffers** were not built. They count against the 8 MiB memlock limit of an
unprivileged user, and `SEND_ZC` copies on loopback. Splicing has neither problem. It has no
completion notice, so the RPC client keeps the bytes until the reply; if the connection closes first,
the server may see later content of the pages, which the record's checksum rejects.

## Overload

Two failures appeared only on an overloaded machine. Redirects appended 1.5 times the written bytes,
because a median does not follow a latency distribution with a wide tail; they now have a budget. And
the writer marked healthy members absent, because a disk without an outstanding request looks fast.
It now compares servers by their longest recent wait and drops only an outlier.

## Even shares

On an overloaded device, the permutation alone failed the 20% spread test. Passing over columns that
are ahead of their share still left 33%; choosing the least ahead among them gave 17% below to 17%
above (one run each, on a busy machine). A column's lead or lag is capped at 16 MiB, which bounds the
burst that it receives after an outage.

Sending entries to the shortest queue from a latency of 20 ms on broke that test once more: with 30 ms added to every
disk of a busy machine, one column got 72% of the mean. The least share in alternating runs was 0.81 to 0.90 (six runs),
0.90 to 0.95 without the rule (three), and 0.87 to 0.93 with the rule starting at 100 ms (three), which is the choice.
The gain on overloaded servers of unequal speed was measured with 20 ms and not repeated.

The same busy machine showed that an overload which reaches servers in turn made the first one an outlier, and cost
its copies. Requiring the slowest of several slow servers to have waited for a second was not enough: the same test failed
again, apparently because that server's queue had grown to a second while it kept answering. It must now have answered
nothing for a second.
With that rule, one of nine runs of a staggered onset still dropped a copy; its log was not kept. A full queue can make a column
unusable before its members are slow, so such a column now counts as overload too. Eight further runs dropped none.
