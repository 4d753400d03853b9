# An independent check of guest order and kept connections

A tester (a model) that wrote none of this code listed the promises of [guest order](guest-order.md) and [kept connections](kept-connections.md), recorded
requests and replies under faults, and compared the two. The clusters were real processes on one loaded host, with `cluster.tls=true` and `agent.replication=relay`.
Mount namespaces made two hosts of two agents each. The code was that of commit 5591797 and of its predecessors since both designs landed.

## Method

A guest has two or three volumes on either front end, in one process or in several with `--guest`. Each write stores what the guest had seen flushed on
every volume, and a vhost-user client keeps updating that while the write is in flight. After several rounds of faults, the guest ends with a partition or
stalled disks and then a loss. Its volumes are recovered and compared. With several processes and no `--guest`, the checker reported 2 violations in 15 guests, as it must.

| Clients | Requests | Faults | Operations |
|---|---|---|---|
| 211 scripted guests, of which 59 lost a flush | 257,761 writes, 140,492 flushes, 75,733 reads | 531: 124 agent kills, 42 SIGTERMs, 61 power losses, 48 holder kills and pauses, 15 forced attaches, 74 partitions, and slow disks, links and etcd | 23 migrations, 8 cancellations, 15 restores, 31 losses during a migration (13 to 77667fd), 7 upgrades from 77667fd |
| 9 Linux guests under QEMU 7.2, which also verify old read buffers | 32,948 writes, 32,937 reads | 350, with 190 agent kills | 31 migrations, 11 cancellations, 14 restores, 1 upgrade |
| A single-volume history checker, on both front ends | 841,423 writes, 452,889 reads | 82 | 27 recoveries after an unclean end |

## Results

| Promise | Further cases | Result |
|---|---|---|
| No write survives without the flushes that preceded it | Trim, write-zeroes, FUA, a driver without flushes, two `nbdfuse`; 7 states of a migration | **N690**, **N692** |
| Each volume is a prefix, and reads are current | | Held |
| No write hangs unless a flush was lost | After every round, and 107 times after a loss | Held |
| A restorable attachment's guest has lost no flush | | Held |
| An agent restart keeps vhost-user connections, and an orderly one keeps NBD's | A write of 32 MiB across 4 restarts; 60 devices of 16 queues; a client that reads no replies | **N691**. A stop closes a source's connections after its handover |
| A lost or taken attachment never answers | Also while etcd is down | Held |
| No guest runs with outdated pages | 15 migrations with an agent down for 1 to 6 s, and its holder killed or timing out after 2 s | Held. 7 guests moved, and 8 were blocked and resumed on the source |
| An upgrade keeps a loss | Real `early_flush` and `lost_flush` markers. No run produced a `blocked` marker | Held |
| No descriptor or slot leaks | 300 processes and 60 attachments beside a running guest | Held |
| A provisional attachment cannot write; a block excludes a migration | Restarts of both agents; 100 races. Through the commands, without libvirt | Held |

## Finds

| Id | Defect | State |
|---|---|---|
| N690 | A guest has volumes on two agents of a host, and only one is upgraded from 77667fd. Both acknowledged flushes early, and neither waited for the other | Fixed for the attachments that the guest has open at the upgrade: flushes are durable, and each write asks the other agent to save, which took 7 to 8 ms. `MarkerConversionTest` has both directions |
| N691 | An NBD client sent writes and `DISC` to a stopped agent's kept socket, and closed it. The next agent dropped them | Fixed. A connection that closed without `DISC` is still dropped, because its write could otherwise take a volume from a migration's source. `test_kept_connections.py` has both |
| N692 | A guest of several processes resumes on the destination of a cancelled migration. Only the process that had the incoming attachment open waits for the source's flushes | [Fixed](bugs/N692-group-after-cancellation.md) |
