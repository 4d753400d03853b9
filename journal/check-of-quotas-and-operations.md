# An independent check of quotas, Ceph imports and operations

A tester (a model) that wrote none of this code listed what the manual promises for the changes since commit 77667fd, recorded requests and replies
under faults, and compared the two. The clusters were real processes on one loaded host, with `cluster.tls=true` and `agent.replication=relay`.

| Promise | Record | Result |
|---|---|---|
| The quota is exact. A refused creation leaves nothing, and a confirmed one stays. The snapshot limit binds only tokens. Guests keep writing | 3 runs of 10 clients on 2 projects and a verified QEMU load: 7,671 operations through the API and commands, 15% of the commands sent SIGKILL, and 54 kills or pauses of etcd, the controller, the API, a server or an agent. A separate program recomputed the charges at each of 18,097 revisions of etcd | Held. None of 1,987 rises passed the quota, and 269 reached it exactly. 163 deleted parents were retained |
| A deleted parent is charged while a clone needs it | A chain across 3 projects, with flattens, a rollback and a project's name reused | Held |
| An upgrade keeps a project above its quota, and releases its writes | 2 rolling upgrades from 77667fd under verified load, with old and new commands at 5 stages. Then each server restarted without etcd | Held |
| Growth is refused while the charge is unknown | Growth after an empty etcd, an old copy and a snapshot, and 4,320 requests during 12 rollbacks | **N680** |
| An unverified import is unreadable | Attach, forced attach, export, snapshot, rename, resize and salvage, also with agents and commands of 77667fd. 3 kinds of replaced etcd. 80 imports, each racing 2 verifications, with 28 faults | Held |
| After `ok-to-stop`, the server may stop | 89 checks beside killed, paused, partitioned and restarted servers. All 54 approved servers were killed | Held. The guest advanced within 1 s |
| A disk that fails reads is drained | A FUSE file that fails 15% of its reads, once with another server killed during the drain | Held. Drained within 5 s; with the kill it waits for that server. Every read was right |
| The four parts of `used_bytes` add up | 189 reports under faults, and 64 MiB of known data | Held, but see **N683** |
| A request id repeats a migration; `was_lost` stays true | 86 migrations with 68 faults, 16 host losses, and 175 later queries | Held |
| A rebuild keeps a confirmed attach, detach or deletion. A deleted project's token ends | 6 clusters with 8 volumes each and 1 to 3 of 6 servers down | Held. A deletion that one server missed needs the documented `--discard` |

## Finds

| Id | Found by | Defect | State |
|---|---|---|---|
| N681 | Reading the fix of N401 | After a rollback and a loss of etcd, an incremental backup applied to the wrong base. 77667fd refuses it | [Fixed](bugs/N401-rollbacks-take-reserve.md) |
| N682 | Reading the fix of N4 | A starting server opened a disk that another host had taken over since its inspection | [Fixed](disk-host.md) |
| N680 | The record | etcd starts from an old copy of its data directory. A resize or move that commits before a server has marked it can exceed the quota: 40 of 32 MiB, in 1 of 6 such rollbacks under constant requests, and 48 MiB with a copy that no server can recognize | [Fixed](store-history.md), except for a copy that the asked server cannot recognize |
| N683 | The record | After a rebuild, open extents count as live data: 552 MiB instead of 194 MiB. `writable_bytes` is unchanged | Fixed: such extents are `unknown_bytes`, and `live_percent` is stated as an upper bound. Neither a label, a root nor a disk's status has the written bytes, so only a recovery of each volume could tell |

On a saturated loopback of 60 Mbit/s, 1 of 3 reports had `disk_unreachable`; at 400 Mbit/s none of 5 had. That follows from its limit of 2 s.

**Not checked:** `--rbd` against a real Ceph, a takeover of a device between real hosts, and K1, N426 and N502 beyond reading their changes.
The 400 simulator seeds from 680,000 passed with both fixes.
