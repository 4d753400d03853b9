# An independent check of job threads, witnesses and mirrors

The tester is a model that wrote none of the product's code. It recorded NBD and vhost-user-blk clients, with TLS and relaying, on one heavily loaded machine with disks on tmpfs.
Each sector named its write, and every read, recovery, snapshot and promoted standby was compared with the record. The clients and scripts are not in the repository.

The first runs used `2b16e1d`, `dbdaa12`, `d650b75` and two builds of developers' trees. The last used `26be2ab`, on two shared cores, where threads do not poll by default. Later commits were not run.

## Promises and counts

| Promise | Faults | First runs | Last runs |
|---|---|---|---|
| [P1 to P6](../docs/guarantees.md#promises), with send and read threads | Kills, pauses, partitions and power loss; slow, failing, wiped and rolled-back disks; migrations. These counts include the rows on upgrades and rebuilds | 519 faults, 134 recoveries, 19.4 million writes, 5.0 million reads | 106 faults, 16 recoveries, 0.9 million writes, 0.4 million reads |
| The same, in rounds that began above 10,000 writes/s on one volume | | 97 rounds | 3 rounds |
| Reads are right while other clients of the thread die | Clients killed or detached with reads in flight; server faults | 179 clients, 429,599 reads | 129 clients, 98,795 reads |
| A rolling upgrade from `77667fd` loses nothing | Faults between mixed versions, through both front ends | 22 daemons | 6 daemons |
| A stale agent stops answering before its successor starts, with the shorter lease wait | Partitions; restarted servers; interrupted takeovers | 20 takeovers | 8 takeovers |
| A [witness](witness.md) restores service | A dead server and a failed or stalled disk under load, also with a lost agent | 12 of 12, in 2 to 12 s where timed | 2 of 2 |
| A stale survivor is not promoted | An older etcd that no server detects, whose version passes that of the witness | 10 rounds | 1 round |
| The replaced members serve no old content and no stale writer | Both return, with etcd rolled back or down | 10 rounds | 1 round |
| A [snapshot of several volumes](snapshot-groups.md) is one state, and exists for all or none | Crashes and pauses of controller, agents and etcd; migrations; detached members | 221 groups | 27 groups |
| `volume activate` keeps acknowledged writes, and refuses another guest | A killed, paused or partitioned source with unsaved writes; cancelled moves | 46 moves | 3 moves |
| A promoted [standby](mirroring.md) is a prefix, one state of its guest, and no older than `lag_seconds` | Power loss of the primary; faults at both sites; resizes and rollbacks | 48 promotions, 66 restore points | 5 promotions, 8 restore points |
| A failback keeps the diverged content, and a planned switch loses nothing | Faults during the commands; both sites promoting at once | 22 failbacks, 12 switches | 3 failbacks, 1 switch |
| A promoted site keeps its writes | Its etcd restored, rolled back or lost | 17 rounds, and N991 | 1 round |
| A standby resumes only on the right content | An older etcd after a promotion | N990 | 1 round |
| A full standby can be promoted | A transfer that fills its disks | 12 rounds, and N992 | 1 round |
| The primary reaches no restore point and no other volume | The commands of its own cluster | 1 run | |
| A well-filled cluster serves during a rebuild | A lost server at 63 to 77% live data | 19 rounds; 13 reached three copies | 4 rounds, all with three |

## Findings

Only mirroring broke a promise. N990 and N991 came from asking what a mirror keeps only in etcd. The random rounds found none of the three.

- **[N990](bugs/N990-mirror-resumes-at-stale-position.md) gave wrong data.** 12 of 16 MiB of a current standby were old. A first attempt missed it, because the controller lived long enough to write a root without the mark.
- **[N991](bugs/N991-promotion-trusts-old-role.md) made both sites writable** without `--force`, in 5 of 10 rounds.
- **[N992](bugs/N992-full-standby.md) came from the fix of N990.** A promotion on full disks did not end. It needed a bandwidth limit; without one, 5 of 5 rounds passed on the same executable.

These remain, and lose nothing:

- After a switch, `mirror disable` and `mirror enable` at the new primary are refused, because the standby has the other site's volume id as its origin.
- A failed disk that is marked absent before a second member's server goes silent is no witness. That includes a failure within about 4 s after the silence began. The column then needs the operator.
- One column had two copies for 28 s, until a disk was added, and `firn status` did not report `column_waits_for_space`. The cause was not found. Its disks were only ten times its size.

Two random runs ended with writes that waited for `other_volume`. In both, one client process had outlived the power loss of an agent, which is the [documented wait](../docs/guarantees.md#several-volumes) after a lost flush.
One of them had agents of two releases on one host, and its wait continued although the process had opened new attachments of both volumes. That was not explained, and did not recur with one release.

On the two cores, one run with dying clients exceeded its timeout of 100 s, because its open loop offered 22,000 requests/s. Its progress was not sampled.
A repetition wrote steadily at 3,000 writes/s, took 77 s, and verified all data.

## Not tried

Real disks, separate machines, QEMU guests, Proxmox, `volume map`, the API, sanitizer builds, several controllers or etcd members, single cut links, a delay between the sites,
and hand-made requests with a site's token.
