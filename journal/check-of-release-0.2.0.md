# An independent check of release 0.2.0

The tester is a model that wrote none of the code, and the list of promises is model-labelled. It recorded NBD and vhost-user-blk clients, with TLS and relaying, on five cores of a heavily loaded machine.
About half of the clusters had their disks on ext4, and the others on tmpfs. The first runs used `839fc6e5` and `770a9e04`, and the last ones `03cda8af`. Later commits were not run.

**No run lost a saved write or returned wrong data.** Of four findings, three are fixed, and N1043 is open.

## Method

Each sector names its write, and in most runs a third of the first connection's writes contain zeros. Every read, recovery, snapshot, clone and standby is compared with the record. The clients and scripts are not in the repository.

The checker reported all six planted violations on both builds, and nothing in a control: a missing write before later ones, a stale read, a changed bit, a lost saved write, a loss older than 2 s, and a broken order of two volumes.
Mapped devices have a separate checker, in an emulated guest that runs the whole cluster. It reported planted zeros.

## Promises and counts

| Promise | Faults | First runs | `03cda8af` |
|---|---|---|---|
| [P1 to P6](../docs/guarantees.md): an exact prefix, saved data, the loss bound, current reads, no divergence, fencing | Kills, pauses, partitions and power cuts; slow, failing, wiped, corrupt and rolled-back disks. These counts include the rows below, except mapped devices | 1,225 faults, 445 unclean recoveries, 9.4 million writes, 4.4 million reads | 591 faults, 182 unclean recoveries, 2.9 million writes, 1.4 million reads |
| No write survives without its guest's earlier flushes of other volumes | The same, and migrations | 204 comparisons | 40 |
| On slow disks no lost write is older than 2 s | Power cuts at 3 to 25 MB/s, or 20 to 200 ms per operation | 16, at most 0.90 s | 8, at most 0.71 s |
| An agent's restart keeps connections | SIGTERM, also SIGKILL for vhost-user-blk; restarts of the holder | 150 connections | 150 |
| A quota is exact | Eight clients that create, grow and delete, under faults | 479 grants, 863 refusals | 416 and 757 |
| Zero blocks take no space, and small volumes little | A power cut and a wiped server | 60 volumes in 447 MiB | 450 MiB |
| A nearly full cluster keeps these promises | Crashes and power cuts | 2 runs, at 89 and 94% live data | 2 runs, at 87 and 94%; both [ended in a wait](#runs-that-did-not-finish) |
| A column with one working member is repaired | Two disks or servers fail, and then the agent | 2 automatic repairs, 2 after `declare-lost` | 3 and 1 |
| Three racks suffice, and one agent takes a silent host's volume | Six hosts in network namespaces, with three etcd members. A rack loses power or links; two simultaneous `volume activate` | 5 rack losses, 7 takeovers | 3 and 7 |
| A snapshot of several volumes is one state | Faults during the command, migrations, power cuts | 20 groups | 7 |
| A standby is a prefix, one state of its guest, and no older than `lag_seconds`. A switch loses nothing, and a failback keeps the diverged content | Power cuts of either site or both, also during the commands; full copies; on `03cda8af`, enabling again after a switch | 32 promotions, 25 failbacks, 15 switches, 42 restore points | 8, 4, 3 and 7 |
| Clones, flattens and incremental backups keep the content | Power cuts and server faults | 7 chained clones and backups | 4 |
| Sweeps that share directory sections keep snapshots, and a salvage keeps its source | 5,120 map pages; 7 power cuts after deletions | | 28 snapshots, 1 salvage |
| The Proxmox plugin starts, migrates, rolls back and moves a guest of three disks | The tests' stand-in base class; faults during the calls | 542 calls | 209 |
| A guest that has lost writes reaches no later attachment | `--constant-path` after a loss, a takeover or a forced detach; live migration of QEMU 7.2 after `volume activate` | 6 cases; 3 migrations failed, as they must | The same |
| Mapped devices keep a prefix and the order of two volumes | Agent, holder, mapper and etcd ended; stalls, power cuts and takeovers | 6,541 writes; 3 lost flushes whose dependent write never took effect | 3,204 writes |
| Volumes survive a lost or older etcd | Rebuilds and restores under load, some with a server down | 5 losses, 2 rollbacks | 5 losses |
| A rolling upgrade from `77667fd` loses nothing | That release's executable, commands of both releases, faults between the steps, both front ends | 2 upgrades, 111 faults, 1.0 million writes | 2 upgrades, 55 faults, 0.3 million writes |
| Data of `447f101`, `5078e2d` and `77667fd` opens whole | Written by each executable, and ended by a clean stop or a power cut | 6 clusters | 6; no scrub repaired a block |

## Findings

| Id | Defect | State |
|---|---|---|
| [N1040](bugs/N1040-idle-mapped-device-reconnects.md) | An idle mapped device lost its connection every 15 s | Fixed, and confirmed on `03cda8af` |
| [N1041](bugs/N1041-old-command-drops-guest-id.md) | A command of `77667fd` dropped an attachment's guest id | The same |
| [N1042](bugs/N1042-device-without-mapper-waits.md) | A device without its mapper waited after the loss of its attachment | The same, except for N1043 |
| [N1043](bugs/N1043-disconnection-waits-for-first-open.md) | The disconnection of a lost device waits behind its first open | Open |

## Runs that did not finish

Their counts are included above, and their histories had no violation until they ended.

| Runs | Cause |
|---|---|
| 1, `03cda8af` | At 94% live data, a column kept two copies for over 120 s after a server's return, and `firn status` reported `column_waits_for_space`. The manual describes that |
| 1, `03cda8af` | At 85% live data on disks of 680 MiB, a write of 32 MiB waited for over 60 s with `cluster_full`. `writable_bytes` was 20.6 MB, and the write added at most 16.9 MB of live data. Whether the new margin of overwrites caused this was not determined |
| 2, one on `03cda8af` | A client process outlived the loss of a flush, so its other volume waited, as documented. The second seed passed with one process per volume |
| 1 | Such a process, with `--guest`, was refused by one of its three new attachments before it had opened the last. In four trials with a new process, all three opened. The script now opens all of them first |
| 3 | Errors of the scripts: an epoch count that omitted the last flushes of further connections, the restart of an unlisted holder, and a server that was not restarted. Each was corrected, and the upgrade repeated |
| 7 | The emulated guest. Five had timeouts of etcd or a disk at load averages of 60 to 170. Two hung on `839fc6e5` in a step without the mapper, probably from N1040; that step passed on `770a9e04` |

## Not tried

Real block devices and power cuts, separate machines, speed and fleet size, the API, libvirt, Linux guests on volumes, Proxmox's own modules and containers, `--accept-fork` and unlabeled volumes, Ceph imports,
a delay between sites, and sanitizer builds.
