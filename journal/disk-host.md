# Which host may open a disk

**Problem.** Opening a disk starts a new journal segment. If two hosts have a path to one device, the second opening rolls back what the first
host stores ([N4](bugs/N4-second-path-to-a-disk.md)). Locks cover one host. The probe of the registered address needs etcd and a route, and a
server must start without etcd, so it opened the disk after 2 s without an answer.

| Option | Verdict |
|---|---|
| Always wait for etcd | No server restarts during an outage of etcd |
| SCSI or NVMe reservations | Exact, but absent on files, loop devices and most virtual disks |
| Name the host in the superblock; another host waits for etcd | Chosen. Own disks need no etcd |
| Only that | Insufficient: `missing` in etcd does not show that a partitioned host has stopped writing |
| Also replace the name, and wait until the previous host has noticed | Chosen at first, and [replaced](#a-claim-instead-of-the-lease-n684). A server already reads its superblocks every 5 s, and fails the disk after three mismatches 0.5 s apart. The wait is 8 s |
| Skip the wait if the registered address denies having the disk | Rejected. That host may be opening the disk, or have it on a thread that could not register. The denial does not tell |
| Read the superblock every second, and wait 3 s | Not tried. Five times the reads on every disk, to speed up a rare operation |

## The lease

**Where the name is stored.** A superblock of version 3 would keep commit 77667fd from opening the disk, so a server could not return to it.
A second envelope in the superblock's sector is replaced atomically with it. That commit ignores it and erases it on opening, which leaves
the right state: host unknown. A disk of an unknown host waits for etcd, but not for 8 s, because an earlier release would not notice the name.

**Interrupted takeover.** The first write has `is_taking_over` set. Otherwise a restart within the wait would find its own name and open the
disk at once. After the wait the server reads the superblock again, and gives up if the previous host has opened the disk meanwhile.
A starting server also reads it again after its wait for etcd and for its other disks. Without that, a whole takeover fitted into the wait, and both hosts wrote (N682).

**What identifies a host.** The server's name alone fails for a copied configuration file. The machine id alone fails for containers. The id covers
both and the advertised host, but not the port, which depends on the number of threads. A needless change of it costs one takeover.

**Costs.** A moved disk opens 8 s later, and the other disks of its thread may wait with it. The first start after the upgrade needs etcd.

**A lease for writes.** The periodic check alone let a previous host write if it was paused, or needed over 8 s to recover the disk. Now a read of the
superblock that names no other host permits writes for 7 s from its start (`HostGuardedFile`). The periodic check renews that lease, so a healthy write
only reads the clock. Without a lease, a write first reads the superblock. The first readable copy decides: concurrent writes of two hosts can leave
one name in each copy, and the periodic check accepts either.

## A claim instead of the lease (N684)

A write that took over 1 s from the check of its lease to the device could still land after a takeover. No lease stops that, so the wait, the lease and
`HostGuardedFile` are gone. Another host now needs evidence that no write is in flight.

| Option | Verdict |
|---|---|
| The previous host marks the disk as released at a clean stop, after its last write | Chosen. The evidence moves with the device |
| The operator states that the previous host is off: `firn disk release` | Chosen, for a crash. It writes the same mark, so the server has no second path |
| The previous host confirms by RPC | Rejected. A denial does not tell whether another process or thread there is opening the disk. It would only spare the command after a hot removal |
| The same name and address count as the same host | Rejected. A replaced virtual machine has both, and its predecessor may be paused |
| A flag in the superblock | Rejected. Two hosts can both read "released", and the loser's late write would undo the winner's growth of the disk |
| Decide that race in etcd | Rejected. A host must reopen its own released disk without etcd |
| Decide it on the device, with two blocks and Lamport's splitter | Chosen. It needs no timing, and also covers two hosts that format one empty device. Both may lose |

A failed disk is not released, because a write that has timed out may still be in the fabric. During a release, further writes wait forever instead of
failing, because a failure would make the controller replace the disk. An own disk whose claim cannot be written opens as failed, so that it stays readable.

**Costs.** After a crash, a moved disk or a changed host needs one command. A clean move is 8 s faster. A start reads two more blocks and writes at most two.
Each write has one more coroutine frame, which was not measured.

**Not covered.** A disk that commit 77667fd has last opened names no host, so only its record in etcd can tell: the same server name and host, or no record, open it.
That release also ignores a claim.

## Monitoring before a release

`firn disk release` reads the superblock, the claim and the last batch of the journal twice, 3 s apart, and refuses if they differ. A server records each append in its journal
within 1 s, so this detects a writing host of any release. The check only adds a refusal, so the model is unchanged. A damaged journal is compared by its error, and stays releasable.

An idle server only writes zeros to one block, every 5 s. A counter in that write would make a device that the operator is erasing non-empty, and servers of 0.2.0 would lack it.
So the command then writes a marker to that block, and refuses if it is gone 7 s later.

**Not covered.** A paused host is not detected. It notices the takeover by its check of the superblock, within 7 s of running.

[`spec/disk_host.pml`](../spec/README.md#disk-host) models the protocol, and `DiskHostTest` runs its cases in the simulator.
