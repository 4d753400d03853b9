# Mirroring by snapshot differences

## The problem

A second site needed scripts around `volume export --since` and `volume import --apply`. An interrupted import left the copy unusable, failback was refused,
and nothing kept both sites from writing. The aim was a standby that is at every instant an exact prefix, at most 10 s old.

## Differences or the log

| | Snapshot differences (chosen) | Shipping the log (not built) |
|---|---|---|
| Lag | The interval plus a round | Below 1 s |
| Bytes sent | Each changed sector once per round | Every write |
| The guest's path | Unchanged. Each round adds two checkpoints and a reference scan | A second consumer of log entries in the agent, or log extents that the cleaner must keep |
| A dead site | Pins two snapshots | Pins the log without bound, so it needs differences anyway, as do the first copy, rollbacks and failback |
| Several volumes | The snapshot of a group | Needs the order between volumes in the stream |

The log would be an addition to this mechanism, not a replacement. It is worth that only for a lag below a second, or for volumes whose maps are too large to scan in each round.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| What defines the standby's state? | Snapshot ids in etcd, switched in one transaction; or the disks | The disks: the newest snapshot that all volumes have. After a restore of etcd, a record would name deleted snapshots. This needs every snapshot of a standby to be exact, so its creation is fenced like a write |
| How is a standby marked? | A new field of the volume's record; or an incomplete import with a reserved base | The import. It is in the root already, survives a rebuild, and earlier releases refuse to attach it |
| Transport | HTTPS with certificates and a bearer token; or the cluster's RPC with the token as its key | RPC on a port per site. It has TLS 1.3, mutual authentication, keepalives and fuzzers, needs no certificates, and runs in the simulator. HTTPS needs a thread per connection |
| Who reads the primary? | An agent, as for exports; or the controller | The controller. An agent's thread serves guests, and keeps each snapshot open for 10 s, up to 64 |
| Who writes the standby? | An attachment per transfer; one that stays; or the controller itself | One that stays. 100 volumes would otherwise need 20 recoveries a second. The controller has no write path |
| Does a promotion need a token from the old primary? | A handover record; or a read-only query | The query. Each site records `promoting` first, so two promotions refuse each other, and no message can be lost halfway |
| Does a forced promotion stop the old primary when it learns of it? | | No. The other site could then stop every guest with one message |
| Expiry of restore points | By age; or by count of periods | By count. By age, an outage would delete all of them |
| Deleting the primary's old snapshot | Through the controller; or directly at the agent | Directly. The controller's path writes the volume's record five times, and labels six disks each time |

## A full primary

Two pinned snapshots are a bound, but it is twice the volume's size. With a dead site, a well-filled cluster reaches it, and then every overwrite waits, because it is growth.
So the controller asks each attached primary for its status once a second. If a write has waited for space for 1 s, it deletes the mirror's snapshots. The standby keeps its state, and later gets a full copy.
That copy pins a snapshot again, so the pause before it doubles from 30 s to an hour. A fixed limit on the pinned bytes was rejected: it would cost a full copy also where space is ample.

## What went wrong

- The first design bound the standby's snapshot only to the transfer id. A request that is delayed past a promotion would then give the new primary a snapshot with the
  other site's name and different content, and failback would use it as its base. It now names the attachment (`without_attachment_in_snapshot`).
- A retry of a chunk inside one attachment is unsafe: the first attempt can land during the next transfer. So nothing is repeated on the standby's side, and any failure ends the attachment.
- The first run on small disks stopped every guest: [N970](bugs/N970-rolling-snapshots-stall-small-volumes.md).
- Two things were trusted from etcd alone, although it can be an old copy: the position of a transfer ([N990](bugs/N990-mirror-resumes-at-stale-position.md)), and the role ([N991](bugs/N991-promotion-trusts-old-role.md)).
- g++ 12 destroyed a defaulted aggregate argument in a `co_await` twice. It corrupted the controller's heap at each promotion.
- The first model of the roles had over 41 million states. Running one of its two controllers without interruption leaves 6.5 million, and still finds each mutation.

## Measurements

`bench/run_mirror.py --volume-mib 16 --disk-mib 3600 --seconds 14`: 100 filled volumes on one agent take 3,000 random writes/s of 16 to 64 KiB in all, each with a flush. Each site has six servers on tmpfs,
with TLS. A proxy adds a round trip of 50 ms. Three runs on 18 vCPUs of a busy Zen 5 machine, without → with mirrors. Latency is of a write and its flush, in ms:

| Run | Highest lag | Median volume: p50 | p99 | p99.9 | Worst volume: p99.9 |
|---|---|---|---|---|---|
| 1 | 5.3 s | 0.26 → 0.26 | 0.71 → 2.3 | 2.4 → 5.1 | 8.3 → 18.6 |
| 2 | 5.2 s | 0.25 → 0.30 | 0.75 → 1.9 | 1.95 → 3.8 | 9.1 → 10.8 |
| 3 | 5.2 s | 0.29 → 0.42 | 1.1 → 5.0 | 9.4 → 9.1 | 25.5 → 22.2 |

The p99.9 about doubles, and run 1 misses the target of at most twice. A volume has only about 420 samples in a run, so its p99.9 is its slowest write. `perf` sampled runs 2 and 3.
The primary's agent, servers, controller and etcd use 0.85, 1.3, 0.01 and 0.05 cores without mirrors, and 0.9 to 1.2, 1.7 to 2.0, 0.3 to 0.4 and 0.7 with them.
The first copy of 1.6 GB took 6.3 to 6.6 s, and the forced promotion of all 100 standbys 1.8 to 2.2 s.

## Checked by hand, and not checked

The mirror's integration, fault and regression tests pass under ThreadSanitizer without a report. The export runbook ran once as written, with an rclone remote that is a local
directory, not S3. Not measured: volumes larger than 16 MiB under load (each round scans the whole map), and runs longer than 14 s.
