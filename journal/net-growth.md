# Admission by net growth

## Problem

On full disks, a write was admitted if every one of its sectors was mapped to an extent that no snapshot retained. That test stood for "adds no data", and was wrong for blocks of zeros
([N1185](bugs/N1185-rewrite-with-zero-block-waits.md)), for data that shares an extent with a snapshot ([N1186](bugs/N1186-overwrite-after-snapshot-waits.md)), for large writes with one new sector
([N1104](bugs/N1104-covered-write-waits.md)), and for a write that a trim follows ([K12](bugs/K12-passed-write.md)). Operations keep their order, so one wrong answer stopped the volume for good.

## Design

| Part | Job |
|---|---|
| `GrowthMeter` | The bytes that a write stores, less those that it turns into garbage. It counts the undurable operations, and runs only if the grants of the columns with free space do not cover the write |
| `SnapshotSharing` | Reads what the snapshots refer to in the write's map pages, if the write waits and replaces data in a retained extent |
| `SpaceAdmission` | Growth waits on full disks. A write beyond the grants reserves its size, and only its growth must fit into the shared space |
| `TrimLookahead` | Admits the waiting operations up to a trim as overwrites, if together they add nothing |

The write pool is sound only while all that takes it gives it back. Three things could have drained it for good:

- A write that moves its zero block frees one sector and maps another. The map alone would let the next write count the freed sector again, so the undurable operations count too.
- A vhost-user guest can fill a zero block after it was counted. A write that passes only because of its zero blocks is therefore copied first.
- A client can disconnect between its write and the trim that pays for it. The next trim of that attachment then pays for both.

A fourth did drain it: garbage in retained extents, which was too little for a sweep in each volume ([N1620](bugs/N1620-overwrites-after-snapshots-drain-write-pool.md)). Sweeps now start earlier on full disks.

## Options that lost

These were judged on paper.

| Option | Why not |
|---|---|
| Close the open extents at a snapshot | A light volume with a mirror would leave a mostly empty chunk in each column per interval, which only sweeps free. And a sweep still copies newer data into retained extents |
| Use the offset at which later data starts in an extent | It is not stored, so the bug would return after an attach. It does not cover copies either |
| Look only at the latest snapshot | After a rollback, the volume shares its data with an older one |
| Let a volume add what it has trimmed earlier | Another volume's waiting write may have taken that space, and the pool would pay a second time |
| Let the trim pass the waiting write | That was K12's first form, which broke the order |
| Split a large write | Writes are atomic |

## Invariants

`SpaceInvariantTest` fills three to five disks with up to twelve volumes whose writes keep waiting, beside volumes with zero blocks, snapshots and writes of up to four extents.
A dead server, a failing disk or slow disks stay in place. Within 20 s, a write that `writable_bytes` covers completes, and so does every sequence of requests that adds no data. Then trims must empty the cluster.

Its first 200 seeds found one wrong guess: the lookahead counted only extents without snapshots, so it missed a trim of data that was newer than the snapshot in the same extent.
After that fix, 402 fresh draws passed, and 30 with twelve growing volumes.

## Limits

- Data in an extent that a clone needs counts as kept, because that extent is never emptied.
- A lookup reads the directory of every snapshot. Only the pages of the latest one stay in memory, so scattered overwrites of such data are slow on full disks.
- A trim pays only for what the front end has received before it: 512 requests and 64 MiB per NBD connection. Twice the growth until the trim must fit into the write pool.
- An overwrite that exceeds the write pool still waits ([N203](bugs/N203-large-overwrite-waits.md)).
