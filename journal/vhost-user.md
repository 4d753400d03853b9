# A vhost-user-blk front end

**Problem.** The NBD socket costs the agent a copy and a polling thread, about 17 µs per write of 38 kB, and QEMU as much again.

## Library or specification

| Option | Why not |
|---|---|
| QEMU's libvhost-user | GPL, not packaged |
| yc-libvhost-server | Has no flush, so a guest sees a write-through disk |
| DPDK's librte-vhost | 206 package dependencies, and its own runtime and threads |

None runs on our event loop. The protocol that a block device needs has 18 messages. What QEMU really sends was read from its source at v7.2.0.

## Where pending requests are recorded

Requests complete out of order, because a write must not wait for a read. So "resume at the used index" repeats some requests and loses others.

| Option | Result |
|---|---|
| Complete in order | Every write waits for the reads before it. Not built |
| The protocol's `INFLIGHT_SHMFD` | QEMU does not migrate that file. `GET_VRING_BASE` must therefore wait for all requests, and QEMU's main loop blocks meanwhile: for good on a full cluster. A migration that ends while the source's agent is down resumes at the used index. Not built |
| **The unpublished elements of the used ring** | Chosen |

The used ring has exactly one device-owned element per pending request, and `avail_event` can hold their end: adding 32,768 disables kicks
without losing the index. Completing out of order takes four stores, each of which leaves a recoverable state (docs/internals/format.md).

This gave one mechanism for five cases. A restart, `stop`, a migration, a new memory table and the start of dirty logging all destroy the
`QueueProcessor`, and the next one reads the rings. No reply waits for a request, and no request refers to an unmapped region.
The cost: a driver must zero its rings, as the specification demands, and only Firn can continue them.

## Repeating a request that has taken effect

A write can be in the buffer but unacknowledged, and a later one too. Repeating both gives W1 W2 W1 W2, whose third prefix is no prefix of the
guest's history if they overlap. Marking "applied" needs a callback from the volume's append. Instead, a modification does not start while an
earlier, overlapping one is pending. Repeating then changes nothing. In `fast` mode writes complete at once, so the list of pending ones is empty.
A repeated flush closes a second epoch.

## The copy

The old code checksummed the source after copying it, so a guest that changed its buffer would have made the write buffer look corrupt.
Checksumming the destination would reread lines that non-temporal stores have just evicted. Each 4 KiB now passes through a private copy in the L1 cache,
which also gathers segments of any size. On a loaded host, copy and checksum took 8.8 µs per write of 38 kB.

**Reads still have two passes**: the reply is verified into a buffer, and that is copied to the guest. One pass needs scattered outputs in
`BlockRead` and `extract_data`. The second copy was the front end's worst gap: 8% of the volume's thread for reads of 16 KiB, and 40% for 1 MiB.
From 64 KiB on it now runs as a job, which moves to a worker while the loop is saturated. Its gain alone was not measured.

## Found on the way

- A first version took new requests whenever one completed. Requests that complete through a semaphore need no event, so a guest
  could have kept the event loop from running. Only the loop now renews the allowance of a batch.
- QEMU 7.2 reads the size once, not when it reconnects, and drops a notification while the device is stopped. Each start repeats it until QEMU has read the size.
- vhost-user has no `werror=stop`. An error for a fenced write would make the guest remount read-only, so the request stays pending and the connection closes.
- A hot-plugged disk has no export name from which the libvirt hook could learn its volume. It has an `<alias>`.

## Checks

| Check | Result |
|---|---|
| The agent, migration, snapshot and random fault tests with `--fault-protocol vhost-user-blk` | 29 of 29 passed |
| The server, disk and space fault tests, likewise | 68 passed and none failed before the run was stopped for time |
| PostgreSQL 15 on ext4 in a guest, by hand: pgbench through three SIGKILLs of the agent, then a power loss of agent and guest | 1,124 transactions recovered, with equal sums in all four tables. `pg_checksums` and `e2fsck` found nothing |
| Mutation: resume at the used index | `test_requests_in_flight_survive_restarts` fails |
| Mutation: log no dirty page | **The guest's migration test passes**, also with a job that refills the page cache during the copy. The cause was not found. Only the unit test checks the log |

The first guest test waited for undurable writes after it had paused the servers. When both jobs were in reads instead, it waited for good.

[The earlier figures](earlier-figures.md#front-ends) have the timings. In T4 and for writes of 1 MiB, vhost-user-blk reaches about 2 GB/s with or without polling. In a profile on a loaded
host, the front end's own code, apart from the copy, took less than a tenth of the volume's thread. What limits the rate was not traced.
