# One writer per generation, whatever etcd says

## Problem

Fencing compared only numbers, and trusted etcd never to repeat one. Two reproducers broke that:

- An etcd snapshot was started without a rebuild. The next attach got the generation of the running writer, and both ran.
- A rebuild ran on a snapshot while a volume's servers were down, and found nothing to correct. The next attach reused a
  generation. The disks ignored its roots, which had lower counters than the stored one, and answered success. Flushed writes vanished.

The same store also has old memberships, whose version numbers it assigns again, and it does not know that a lease wait is due.

## Options

| Option | Verdict |
|---|---|
| Refuse a generation if a root has it | Needs no format change, and is kept for older servers and data. Misses two recoveries that overlap, because neither has a root yet |
| A writer id in every request | Exact, but costs the append path 12 bytes and a check for nothing: no writer writes before its fence has a quorum |
| **A writer id in the fence** | Chosen. Two quorums of a column share a disk, so at most one writer passes. Repair copies the binding. Two ids for one generation leave it contested, so the order of merging does not matter |

A refusal alone is not enough. Every attempt increments the generation, so a later one passes, with the old membership and no lease wait.

| Way forward | Verdict |
|---|---|
| The writer copies the disks' generation and memberships into the record | A second rebuild with weaker evidence: two members instead of all, and no margin for versions that only a silent disk has |
| The controller rebuilds only the affected record | Written first. It could restore a deleted parent without its unrecorded clone, and then free the parent |
| **Mark the record, and let the controller run the whole rebuild** | Chosen. The rebuild has [a proof](metadata-rebuild.md), and the mark keeps the generation from passing that of the disks |

Disks and writers learn only committed states. So a record that is read after such a state, and lacks it, proves a rollback.
Writers check this whenever they read their record, and the controller when it audits a disk. A disk also rejects other members under the
version that it has. A generation can still pass the disks' unnoticed, through attaches that reach no disk. So a writer also waits out the
lease if the record does not list the attachment of the highest root.

An automatic rebuild fences running writers. Their agents therefore resume by themselves now; before, they needed a restart.

## A rebuild that never completed

A snapshot had the record of a deleted parent whose columns were dropped later. The rebuild took the record for current, because no disk
had a newer state, and then waited for its catalog. It now removes a record whose column two responding active members lack, and which no
disk has. It writes no tombstone, because the columns may have moved to disks that have not registered. Only records from before the
survey count: a volume that is created during it is on none of the listings either.

## Found by the simulator

The mutation `generation_has_one_writer` restores the old behaviour. Four of the first 210 seeds failed with it, with two attachments of one
generation, a recovered epoch below the durable one, and lost snapshots. The new code showed two more things:

- An agent refused to start when the rollback replaced the record that it had challenged with one of an earlier boot. Only an answer
  to a challenge now proves that the name is taken.
- A snapshot brings back maintenance marks. That is correct, and the simulated operator clears them again.

## Rollbacks that no generation shows

Each of these was first confirmed by a scenario in `undetected_rollback_test.cc`.

**Settings.** `durable` silently became `fast`. The labels had the newer value, but their order (generation, revision) is no proof: the
next attach or detach orders the old settings after them, and the controller then overwrote the only copy. So the record counts its
changes of settings. A disk refuses a label with a lower count, which tells the controller, and returns its count with a fence, which
tells a writer before it serves. A rebuild takes the settings with the highest count. Listing all labels at each audit was rejected, because it races with their publisher.

**Deletion.** Only a parent's first clone changes its record, so the count misses later ones. A deletion now reads the root, and the catalog if
the root has clones. The same requests show a higher generation: before, a deletion could precede the first audit and destroy a volume under a running guest.
The check precedes the change to `deleting`, since a store that has that state also has every clone. For a check
without a quorum, see [below](#a-deletion-during-an-outage).

**A guest that only read.** Recovery told a first start from a resumption by the buffer's sequence number, which is 0 for both. The record cannot
tell either, because it may date from before the attachment served, and a snapshot rollback leaves a root without any attachment. The buffer now names the attachment whose content its guest has seen.

**Names.** The audit reads the label of each unrecorded volume, and a creation refuses its name.

## A deletion during an outage

The first version deleted without a quorum, unless a disk had reported an unrecorded volume. With the disks of parent and clone down,
it wrote the tombstone, and the parent's disks dropped the clone's data when they returned. A retired parent was never checked at all, so
deleting its last recorded clone had the same effect. `deletion_outage_test.cc` has both.

| Option | Verdict |
|---|---|
| Each disk refuses to drop a column whose root has clones | A root is committed on one column. Another, which was slow at the time, knows nothing and holds the clone's data too |
| A cloning pins every column | The disks would need the list of clones, not a flag, and a new stored record |
| Refuse the deletion | The name stays taken for as long as two disks are down |
| **Retire the volume, and check again before its tombstone** | Chosen. It is the path of a parent with clones, so the volume is repaired meanwhile, and a rebuild can mark and restore it |

So every tombstone of a volume that was ready follows an answer from two members of each column, or from all that are not lost.
Two members that lack the column prove an old membership, and mark the record. The price is that a deletion frees no space while a column has only one responding member and a silent one.
`disk declare-lost` ignores a retired volume without recorded clones; otherwise a volume whose last copy is gone could not be deleted first.

Deleting a snapshot was safe already: it needs a writer, and the catalog keeps the base of a clone until that has a tombstone or no origin.

## Settings that later changes hid

One counter for all settings let two changes of a rate limit hide a lost `durable`.

| Option | Verdict |
|---|---|
| A hash chain over the changes | Detects every fork, but cannot say which value to keep |
| Wall-clock times | Would make safety depend on the clocks of hosts that run commands |
| **A counter each for flush mode and rate limits, and the size as its own** | Chosen. Only changes of the same setting hide a lost one, and they supersede it |

Fewer changes after the rollback than before it still lose against the older ones. For the flush mode that could undo a `durable` that was just
confirmed, so a restoration never turns a recorded `durable` into `fast`.

## Beyond the fault model

**An old etcd, an old image and a silent member.** Take a column A, B, C. In the first history, A is marked absent and writes are saved on B and C.
Then etcd and B return to their states at a time T before that, and C is silent. In the second history, all hosts lose power at T, and C never returns.
etcd, A and B hold the same bytes in both, so every protocol acts alike in both. P2 requires serving in the second: it is a power loss
with the loss of one replica. So the first is served as of T. It has lost both replicas of the later writes, and etcd as well. Any one of the three, if current, exposes it.

**A name whose volume is unreachable.** If etcd lacks a volume and none of its disks responds, the rest of the cluster equals one in which it was never created,
because a creation writes only to etcd and to its own disks. Writing names to every disk would narrow that to the disks that were down at the creation, and
refusing creations while any disk is silent would stop them for most of the time in a large cluster. Neither was built, because nothing is lost: the new volume
is the empty one that was asked for, and the rebuild keeps both.

Both arguments assume that etcd holds the same bytes in both histories. That is true of a copy of its data directory, but not of
`etcdctl snapshot restore`, which [is detected](bugs/K1-old-etcd-and-old-image.md). They also assume that no running server has seen a later
revision of etcd, which the servers now save.
