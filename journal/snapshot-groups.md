# A snapshot of several volumes

## Problem

Separate snapshots of a guest's two volumes gave an impossible state in two of three tries: one had a write without the flushed write of the other that preceded it.

## Fixing the cut

| Option | Verdict |
|---|---|
| Pause the guest's I/O on all volumes until every snapshot is saved | A checkpoint of a large map takes 0.6 s |
| Make flushes durable meanwhile | Not enough: the model's `without_withheld_flushes` breaks it |
| Withhold flush replies everywhere, then fix each cut, then release | Correct, but two round trips |
| Fix each cut when its volume starts to withhold, and release when all have confirmed | Chosen: one round trip |

Let T be the last hold. Every flush that was answered before T was answered before the hold of its own volume, so it is inside that cut, and no cut has a write from after T.
That is the state of a power loss at T. `spec/guest/order.pml` checks it, with holds that expire. With an agent crash as a separate step, the search did not fit into 4 GiB; a crash ends the hold as its expiry does.

A checkpoint stores the map at the durable position, so the cut is a barrier that this position cannot pass until the checkpoint has started.
A running checkpoint would keep the barrier up for its whole duration. So a first step, before the hold, waits for the checkpoint's turn and keeps it for up to 2 s.

A hold is a flag that only its release or its timeout clears. A release therefore proves an unbroken hold without any clock. The snapshot's root is committed after the release, which proves that no successor had served before.

## All or none

A snapshot exists only after a successful release, and releases follow all holds. So any snapshots of one attempt that exist are consistent, and the outcome can be read from the volumes' catalogs:
if all exist they stay, and otherwise they are deleted. The record in etcd only says which volumes to ask.

The first design committed by deleting that record, and rolled back whatever had one. An etcd that returned to an image with the record would then have deleted confirmed snapshots.
Such an image, after a user has deleted one snapshot of the group, looks like a failed creation. So a deletion [requires evidence from the catalogs, and a current etcd](bugs/N1114-older-etcd-deletes-group-snapshots.md).

## Checks

`snapshot_group_test.cc` passed on 25 seeds. With the flushes not withheld, two of its four tests fail. In the simulator no commit takes 10 ms during a snapshot; that delay was not measured on real machines.
