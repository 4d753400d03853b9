# Bounding the load on etcd

## Problem

At the brief's size, release 0.2.0 could not be provisioned and did not return from a power loss (N1220 to N1226).
The work per operation grew with the stripe width, and every retry added load.

## The client

The aim is a closed loop: a process has a fixed number of requests at etcd, and giving up on one frees no slot.

| Option | Verdict |
|---|---|
| gRPC's C++ library, with one multiplexed connection | Not built. It brings its own threads into every command, and its uninstrumented library hides races from ThreadSanitizer |
| Everything over one HTTP/2 connection of libcurl | Not built. Version 7.88 stalls complete responses, and a watch would share a connection with large listings |
| libcurl's own limit on connections | Watches count against it, it has no priority, and it silently repeats a transaction on a closed connection |
| **A pool of single-connection caches** | Chosen: per member, 8 connections for requests, 3 for listings, and 2 handshakes of each kind at a time |

- A reused connection may not open a socket. That turns libcurl's silent repetition into an error, which the pool repeats only for a read or an unsent request.
- libcurl 7.88 fails the second request of a cleartext HTTP/2 connection only if it asks for prior knowledge again. So listings reuse connections after all.
- `TCP_USER_TIMEOUT` tells a dead host (3 s) from a busy server, whose kernel still acknowledges (15 s).
- Each member has one backoff per process, from 0.1 to 1 s with jitter. Watches follow a change of member at most every 10 s.
- Timeouts grow by four times the recent latency. A stopped etcd gives no sample, so it is detected as fast as before.

## The operations

| | 0.2.0 | Now |
|---|---|---|
| A creation, 50 servers | 190 connections, 275 reads, 48 writes | 1 connection, 31 reads, 8 writes, with the idle cluster's |
| A forced attach | 360 to 420 connections | 6 connections, 51 reads, 11 writes, with 2.7 s of the idle cluster's |
| 50 clients create for 30 s | 50 of 58 failed | 0 of 2,169 failed |

A shared read per server would still have grown with the width. Skipping the disk's read for any recent request would be unsafe, because a drop can overtake it.
The timestamp gives the disk's own argument to the controller's read.

## Question for separate machines

One machine gives 200 servers a few cores, so they cannot load etcd as 200 hosts do, and it cannot start 2,000 disks beside other work.
On 200 servers, 100 agents and three 4-core members with TLS: do 100 clients create and attach 3,000 volumes in 3 min, do all volumes
serve within 2 min of a power loss of every machine, are a rack's columns rebuilt at 200 a second, and does etcd survive a restart with authentication?

## Runs on separate machines

Two runs on 230 virtual machines, each once; [Scaling](../docs/scaling.md#tested-sizes) has the setup and the second run's results.

| | First: the pool, and scans by event | Second: also the growing timeouts, 3 connections for listings, and sliced passes |
|---|---|---|
| Provisioning | 110 s | 110 s |
| Agents ready after the power loss | 59 s; etcd sent 22 GB and grew to 4.9 GB | 16 s; at most 1.6 GB |
| 3,000 forced attaches at once | 98% failed; 300 at a time all succeeded, in 49 s | None failed |
| Rebuild of a rack | No column was complete after 2 min; the controller did not answer | 105 s |

Wrong guesses: that the pool alone would end the waste, although a slow listing was still discarded; and that scans by event would suffice, although one pass over
39,000 columns, with the caches that it rebuilt, outlasted the interval between passes. The three changes of the second run were not measured apart.

What remains:

- `status` takes 4 to 6 s against a target of 2. Of its CPU time, 35% computes the space, twice, and 13% decodes the records.
- The second run lost its leading controller twice, at multiples of the rebalancing interval after the rebuild: see [N1380](bugs/N1380-rebalancing-plan-blocks-controller.md).
- In both runs, 450 or more disks did not answer for about 20 s while 2,700 clients read their data back during the rebuild. One server had 52% steal time then. It was not traced further.
- During the rebuild, the slowest write of the 25 bursting volumes took 84 s, and `undurable_limit` was the usual reason. That belongs to flow control.
- "Has no valid copy" for a lost disk is a read that counted the disk as final before its membership changed. It causes one futile request.
