# Recovering the metadata without reviving the past

## Problem

etcd holds each volume's generation and membership. An old copy of them is worse than none:

- An old generation is incremented to one that a running writer has. Two writers then share extent ids.
- An old membership calls a disk active that has missed writes. Recovery trusts two active members, so two such
  disks, or one and an old image, roll the volume back silently.
- An old version number is reused for other members, and disks compare only numbers.

The disks also lacked name, size, layout seed and column count, so no rebuild was possible.

## Options

| Option | Verdict |
|---|---|
| Restore the keys and add a large number to each generation | Fences writers, but installs the old membership over the newer one on the disks. Rejected. |
| Put the settings in the root | Exact for size, but every new record field needs a root field, a detached volume has no writer, and a root has 3,584 bytes. |
| The controller copies the record to the disks as a label | Chosen. Covers every present and future field. It lags etcd by about a second. |

Restore and rebuild are one procedure. A backup is only one more source of labels and committed memberships, plus
the keys that have no copy on disks. So a backup of any age is safe.

## Why the result is safe

**Membership.** Take S, the highest version that a responding disk has. Could a later S' have stored data?
Without a promotion, its write set is two or more disks of the write set of S. A promotion of a disk that joined
after S needs a copy, which installs a later version on two active members of S. Either way two disks of that write
set have seen a later version. If all of them respond, one old image cannot hide it.

Tolerating one silent member was tempting, since recovery does. But recovery knows the membership. Here, with A
stale, B an old image and C silent, the disks agree on the old version. So the rebuild waits, and the operator
uses `declare-lost` as elsewhere. Unknown members get a placeholder record for that.

**The race with the fence.** A version that the lost etcd committed may still be in flight. A fence with a higher
generation and membership S would overwrite it, and peers spread the higher generation among themselves. The first
idea, a conditional fence request, does not stop the peers. Instead a disk now never lowers its version: it takes
the generation, keeps its members and rejects the request. In normal operation that case cannot occur.

**Unseen numbers.** Generation and versions skip at least 65,536. The new version is also at least the new
generation, so a second rebuild passes the versions of a first one that no reachable disk saw.

**Attachments.** Ending all of them would restart 3,000 guests. A writer serves only after committing a root, so
only the attachment in the highest root can be the latest, and it may resume from its buffer as after any agent
restart. That opened a hole: a writer that the rebuild fences while it runs refuses a write, and could later
resume and accept others, against P5. A refusal now invalidates the buffer file. An agent
usually closes the connection before a waiting write is refused, so the test for this drives the writer directly.

**The controller on an empty etcd.** It declares a missing disk lost once no column names it, which is true of
every disk then, and the rebuild reads `lost` as the operator's consent. It now refrains while there is no volume
record or a rebuild is incomplete.

## Found by the simulator

The mark of an incomplete rebuild was a key that the last step deleted. Its creation timed out, the next attempt
finished, and then the creation took effect. The key now changes its value and is never deleted.

## Found with clones

The controller deletes a deleted parent once no record names it as an origin. With the parent restored and its clone
deferred, that destroyed the clone's data; a process-level test showed it. Such deletions now wait for the rebuild.
A clone whose disks are all silent is found in its parent's catalog; see [the review](protocol-review.md).

## Not solved

A label can miss the last change. The first version accepted that for resizes and imports, and claimed that no data
was lost. That was wrong: [the review](protocol-review.md) has the failures and their fixes.

The random runs detect a rebuild that ignores member states. In 1,000 seeds they did not detect a missing generation
margin or a missing comparison with the root's attachment; unit tests cover those two.
