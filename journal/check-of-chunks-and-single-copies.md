# An independent check of chunks and of copies from one member

The tester is a model that wrote none of the code. It recorded NBD and vhost-user-blk clients with the [history checker](../docs/internals/testing-faults.md#the-history-checker), with TLS and relaying,
on one loaded machine with disks on tmpfs. In a private copy of the recorder, half of the writes contained zeros: alternate blocks, random blocks, long runs, unaligned runs or nothing else.
The first runs used `a8a34c0` and `f599205`. The last used `846c8fc`, after the fix of N860.

## Promises and counts

Every history was checked against P1 to P6 of [the guarantees](../docs/guarantees.md#promises).

| Promise | Faults | First runs | Last runs |
|---|---|---|---|
| A copy from one member never loses saved data or revives a stale writer | Two members down, with a restarted, rolled-back, corrupt or absent survivor; a rollback of an open disk; an older etcd; both members returning; a stale writer | 47 rounds, and N860 | 7 rounds |
| The same | Single links cut between controller, etcd, writers and members | 22 rounds | |
| Only a silent host is taken over, by exactly one agent | Power loss or a cut link with two simultaneous takeovers; a paused agent, one cut link, a host that has returned | 6 takeovers, 9 refusals | |
| Three racks suffice | One lost, then creation, cloning, a second loss and its return | 3 runs, 1 of them to its end | |
| Writes with zero blocks are atomic and ordered | Agent kills and power loss, with stalled disks and writes of up to 32 MiB | 21 rounds | 18 rounds |
| Another host opens only a released disk | SIGTERM, crashes, `disk release`, a returning old host; a full file system | 14 moves; 12 restarts | |
| Disks of `77667fd` migrate in place | Rolling and simultaneous upgrades, at up to 94% live data; kills and power loss while a disk opens | 6 upgrades, 53 interruptions | 1 upgrade, 10 interruptions |
| Volumes on a full cluster can overwrite their data | Crashes, stalls and snapshots at 91% live data; with zeros and trims at 97%, where only the history was checked | 48 rounds | |
| No lost write is older than 2 s on slow disks | Power loss of all agents and servers, at 3 to 25 MB/s or 20 to 200 ms per operation | 12 rounds, at most 0.49 s | 2 rounds, 0.29 s |
| **Acknowledged writes** | | 747,999 | 70,334 |
| **Checked reads** | | 262,526 | 24,121 |
| **Recoveries after an unclean end** | | 238 | 37 |

No recorded history had a violation. No scrub after an upgrade repaired a block.

## Findings

**[N860](bugs/N860-stale-survivor-in-an-older-etcd.md) lost a saved write.** The random rounds missed it, because they rolled etcd back only after the copy. It was found by asking which server knows that a member was marked absent.
The write was lost if the crash came 2 s after the copy of etcd, but not after 7 s, when another server had read etcd. With the other servers cut off, it was also lost after 60 s.
`77667fd` refused the attach and later returned the write, and so does `846c8fc`, where the stale member then holds the write too. A restored `etcdctl` snapshot was detected.

A paused process is no substitute for a cut link here. It later reads the new membership from its socket's buffer, which exposed the rollback and hid the loss in the first attempts with a delay.

`volume salvage` returned all 16 MiB of a detached volume from the `joining` copy, in one run in which all three active members were declared lost.

Two waits also occur in `77667fd`, and lose nothing:

- With three servers and the file system of one disk full, writes waited for over 20 s with `cluster_full` after 2 of 6 restarts of that server (3 of 6 in `77667fd`). After the others, they continued on two copies.
- With 400 ms added to every operation of four disks, four loaded volumes had at most 15 writes acknowledged each in the first minute of their sessions, which begin by reading 24 MiB.

## Not tried

Real block devices, separate machines, QEMU guests, an etcd of several members, several controllers, the automatic drain of unreliable disks, takeovers through libvirt or the API,
two hosts that claim a disk at the same moment, and loads above 900 requests per second and volume. An empty cell above means that the last runs did not repeat that row.
