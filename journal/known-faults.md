# Three failing seeds, false warnings and weakened checks

All three seeds reproduce on d96a349. None lost data. The analysis is model-labelled. Each regression test was also run with its fix
removed, and failed.

## A deleted volume on an old disk image (seeds 1150868 and 3121128)

Both seeds have one cause. A tombstone was removed once no disk had the volume, and a disk was then rolled back to an image
that had it. In 1150868 its columns kept the cluster full. In 3121128 etcd was lost as well. The rebuild deferred the volume
for ever, and named the two working members that had dropped it as disks to start or declare lost.

| Option | Verdict |
|---|---|
| Drop every volume without a record, once the store is marked complete | An etcd snapshot is marked complete too, and lacks the volumes created since. Loses data |
| A revision below which unrecorded volumes count as deleted | Revisions repeat after a snapshot is restored. Loses data |
| Drop a column that two of its members lack | The image's membership is old, so the column may only have moved. Not a proof |
| Keep all tombstones | Exact, but the collector lists them all every ten minutes |
| **Pack collected ids into 256 keys** | Chosen. Exact, 16 bytes per deletion, and one read per lookup |

The archive is lost with etcd unless there is a backup. The rebuild then still defers such a volume, because "deleted" and
"moved to servers that have not registered" look the same, and destroying it needs consent. But it now says so, names
`--discard`, and requires no working disk. The same holds for a volume that only an old backup has, which the soak had met.

## A member without a disk record (seed 73001863)

The first reading was that the simulated operator had missed a wiped disk. It could not have seen it. The controller ran through
the loss of etcd, and added a replacement from its outdated cache of disks. That disk had been wiped, so it never registered again.
Without a record it was not probed, had no grace period, and `disk declare-lost` refused its id: the column stayed degraded for
good. The controller now gives such a member the placeholder record that a rebuild does.

## A volume whose disks are all silent

The survey left out a disk that did not answer, and the rebuild marked the store complete. Now silent disks of two or more servers
keep it incomplete, since they could hold a write set. Waiting for a single server would block volume creation in a
three-server cluster with one server down.

Servers that never registered cannot be known. A list of all disks on every disk would close that gap; it was not built, because
it adds a stored format, and nothing is lost meanwhile. The command prints how many servers it saw, and the
auditor's finding, formerly a log line, is the problem `volume_unrecorded`.

## "No valid copy" warnings

Wrong guess: snapshot readers of extents that a sweep had moved. In the first 7 minutes of a soak without corruption there were 1,164. The
bursts that were traced followed a rebalancing move of the same column off the named disk, and came from a **writer** that was only reading. No
reply to a read carries the membership. Followers had the same fault for 2 s after each refresh.

The first fix refreshed the membership only for a disk that lacked the whole column. Its test then failed after an unrelated change
of timing, presumably because a column had moved off a disk and was being copied back. Now every failed copy waits for a refresh
that starts after the failure, at most ten a second, and is reported only if the version has not changed since the read began. A
member without the column gets no repair request, because the controller replaces it. A follower that misses one extent logs at debug level, because deletions reach the members
one after the other.

The next 10-minute soak logged one warning instead of 1,164. It came from a recovery after a power loss, in an extent of the
previous generation, whose last entries may be on only some members. A later soak had 17 such warnings from one recovery; see
[Entries in flight](#entries-in-flight). Its other warnings named a disk that it had corrupted.

## A parent that never released its clones (seed 8002071 of 81c6fb6)

One of 11,700 fresh seeds kept its retained extents after all snapshots and clones were deleted. The controller's watch had stalled for
over a second. The reclaimer read the parent's request from etcd, but the clones from the cache, where they still existed, and cleared
the request. Nothing repeated it. It now waits until the cache has reached the parent's revision. Reading each clone from etcd
would cost up to 65,536 requests per snapshot.

## Checks

| Check | Now |
|---|---|
| Targeted server faults | Run with relay and with fan-out, as do the corrupt and the failing disk. No process test switches modes within a run |
| Space in seeds that keep snapshots | They run all reclamation checks after the loss of the server. Without clones, they also check the space beside the snapshots |
| Deleted volumes | A rolled-back disk is no longer exempt |
| Unknown `recovered_attachment_id` | It needs a generation between the two known ones, and epoch 0, because it served no request. An older known id fails. The simulator checks unknown ids likewise |

The soak's script could starve itself in three ways. Two drivers could partition each other's destination while the fault
process waited for their locks; a partition now ends after 10 s. Faults came at a fixed rate however slow the machine; they now
pause for an operation that has taken 45 s. And it never passed `--discard`, which a run with more rebuilds needed for a clone
that was deleted just before the loss of etcd.

## Findings of the release check

All six seeds below were first reproduced, three on 2af75af and three on 215409e. The analysis is model-labelled.

### A rebuild that ran too early (seed 930444567)

Wrong guess: the creation's own probe had heard only from empty disks. A trace of etcd's writes showed that it never probed. The
first rebuild had listed the disks when only a wiped one had registered, found no volume, and marked the store complete. The other
three disks had registered 13 ms before that mark.

| Option | Verdict |
|---|---|
| Refuse creations while `volume_unrecorded` is reported | Covers every missed volume, but only after an audit, and one old disk image would stop all creations |
| Count disks that register meanwhile as silent | The command would name working disks as ones to start or declare lost |
| **Repeat the rebuild for such disks** | Chosen |
| **Set no mark after a survey of only empty disks, or of one server** | Chosen too, for disks that register later still. The next creation probes the disks, so an empty cluster needs nothing more |

Reading the code showed a second way. A repeated creation checked the mark, etcd was lost, and the creation then found its name
unused. It now reads the record first, at the cost of one more read. A volume whose servers all register after a conclusive rebuild
can still lose its name, as the manual says.

### A sweep that gave up (seeds 930503025, 930552021 and 910260897)

In 930552021, the three sparsest extents were always the maps that the previous pass had written, and the memory share allowed no
fourth. In 930503025 a pass of three extents closed as many partly filled ones. In 910260897 refused appends raised the garbage
from 1.23 to 1.55 MB in one pass.

| Option | Verdict |
|---|---|
| Retry after a delay | The same three victims again, and no end on garbage that is padding |
| Select no map extents | Their garbage would never be freed |
| **Double the minimum of a pass after each that frees nothing; end after five in a row** | Chosen. Progress is a new minimum by half an extent, so oscillation ends too. It costs up to four more passes on garbage that cannot be freed, and can exceed the memory share, up to the existing limit of a million moves |

With the fix the three seeds passed, but they diverged at earlier sweeps and never reached the failing check. So the fix was also
enabled only from each seed's last stall on, with that check forced: all three pass with it and fail without.

No scenario for the refused appends was kept. With connection resets and most short queues, the old sweep reached the bound, and the one
configuration that told the versions apart did so by less than its open extents occupy. A unit test covers a pass that adds garbage.

### Entries in flight

A member answers a read of blocks that it never received with bytes that fail their checksum, so the reader cannot tell them from
damage. Silencing the whole rewrite of the tail would hide real corruption there. The replay knows more, and exempts an entry only if no
watermark shows it as saved and no member lists its extent as corrupt. In 400 seeds, such log lines before any disk was
damaged fell from 80 to 2, which were a follower's at debug level. A saved last entry that an old image lacks looks like one in flight; it is
rewritten without a warning.

### A sync that retries

| Option | Verdict |
|---|---|
| Close no epoch if nothing was written | A write between request and retry still gives two, and the checker would lose its lower bound |
| Read the epoch first, and close the next one unless it is closed | Survives a restart, but adds a round trip to every sync and loses the same bound |
| Store an id in the write buffer | Changes a stored format |
| **A random id, of which a volume remembers 1,024** | Chosen. The checker is unchanged |

A restarted agent has forgotten the ids, so a retry then closes another epoch. That loses nothing, and the checker already allows three
more at the end of a connection.

### Two wrong checks

**Seed 910190691.** The check cannot wait for the destination's first answer, because the source must be silent from the
handover on. So it still starts there, and is undone only at the instant at which a rebuild records the source as the owner. The
destination must then never have acknowledged a write, nor do so later, nor answer a later read. What the handover saved stays
saved. It cannot tell whether an earlier read was forwarded or served as the owner; both return the same data. None of 9,000 fresh seeds
reached this case, so a scenario does.

**Seed 910333730.** The volume occupied 3,878,912 bytes for 939,008 live ones in records of 1 KiB, so almost none of it was garbage.
Three times the padded size would have added 4.5 MB per disk. The disks get only the 2 MB that the admission of the largest write
requires, so that they stay as close to full as possible.
