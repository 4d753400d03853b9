# Extents in chunks

## Problem

An extent took a slot of 8 MiB on each of its disks, however little it held. Every column has an open log extent and a map or cold extent. With 100 volumes of 32 MiB
on six disks of 6 GiB, those alone needed more slots than the disks had, and all volumes reported `cluster_full` at 27% live data (N363, N417, N524).

## Options

| Option | Why not |
|---|---|
| Smaller extents | The manifest, the directory and the servers' memory grow with the number of extents: 32 times for 256 KiB |
| Extents of several size classes | The writer must guess an extent's final size, and free space fragments between the classes |
| Leave it to the holes of a sparse file | Block devices have none |
| **Chunks of 256 KiB, with logical offsets** | Chosen. Nothing outside the server changes its format |

## Decisions

**A slot is 32 chunks, at the same offset as before.** An old extent record then reads as one run of 32 chunks, and opening a disk frees the chunks without blocks, as it
does for preallocated ones after a crash. So migration has no code path of its own, moves no data and needs no space. Its only order is the one that opening already had: superblock, sync, new journal segment.

**The append limit is the allocation.** A chunk must be in a synced record before an append to it is acknowledged. Allocating one chunk at a time would add two journal blocks per 256 KiB, and turn each
such append from one durable write into three writes and a sync. The record that raises `append_limit` now also assigns the chunks up to that limit, so the journal is written exactly as often as before.

**Preallocated chunks count as free.** They would otherwise be up to 2 MiB per busy extent, 600 MiB on the crowded disks, and a writer could not compute what its extents occupy.
Taking one back needs no sync: nothing was written to it, the journal has the shorter record before the new owner's, and if both are lost the new owner's blocks have the wrong nonce for the old one.
An extent preallocates only while as many chunks stay unassigned as are preallocated, so this is rare.

**An extent starts in an empty slot.** First fit would interleave all open extents chunk by chunk. The rest of the slot stays free, and is used once no empty slot is left.

**Runs, as two masks and a list of addresses.** A table of 32 addresses costs every extent 128 bytes, in memory and in each snapshot. A list of (index, count, address) is as small for
a contiguous extent, but has 192 bytes in the worst case. The journal of an existing disk has 256 bytes per slot, and cannot grow on a full disk. The masks bound it at 4 bytes per chunk.

**The number of extents is limited.** A disk of one-chunk extents would need 32 times the journal and the memory. The journal's size is checked against upper bounds before each addition, which leaves about 1.4 extents per slot on a large disk,
plus what its unused columns leave: 900,000. A larger journal for new disks was rejected, because old disks need the check anyway.

**Discards** (N522) were one command per slot, 128 in a row, outside the fair queue. Opening a disk repeated them for all free slots below the highest used one. Not discarding after a restart
would leak the space of a large deletion, and `SEEK_HOLE` does not work on block devices. So a snapshot has one bit per chunk, and a discard adds an optional record. The fair queue alone does not help on a device that executes
nothing else during a discard, hence the pause of nine times its duration. Chunks under discard count as free too. If they are the last ones, an allocation takes them and writes wait for the discard.

## Measurements

Heap for the extents, manifest rows and allocator of 1 TB, counted with `mallinfo2`:

| Extents | MB |
|---|---|
| Full and contiguous | 42 |
| Full, every chunk a run | 57 |
| Two per slot, every chunk a run | 95 |

Opening 77667fd's disks of 512 MiB with one volume of 64 MiB lowered the used space from 240 to 199.5 MiB.

The crowded cluster at 4,200 writes/s, with chunks alone and the reserve still in slots. One run on a host at load 77, so the latencies are upper bounds:

| Phase | Writes/s | Longest write |
|---|---|---|
| First 8 s | 4,199 | 57 ms |
| Next 30 s, in which cleaning starts | 3,856 | 8.8 s |
| Next 15 s | 4,187 | 747 ms |

With slots on a quiet host, the last phase had 1,430 and 1,890 writes/s, and writes of over 30 s. So chunks restore the rate, but do not remove the stall at the start of cleaning.

On disks whose TRIM blocks for 20 ms, deleting 256 extents took 43 discards per disk. Another volume kept at least 637 of its 798 commits per 2 s.

## Wrong guesses

The first crash test passed without the record that takes back preallocated chunks, because an append also records the column's eight latest extents. A second test takes them from an older one.

The controller subtracts a volume's garbage from the used bytes of a replica. An agent that counts whole slots then made columns appear smaller than they are, which caused needless moves and a drain to a disk without space.
The planner now takes at least the volume's mean live bytes per column.

## Crowded on a separate machine

Commit `b8c3373`, three runs of 53 s, alternating with `77667fd`, whose runs did not end within 95 s. All held 4,200 writes/s.
In the one run without steal time, the longest write took 7.6 ms, on 1.9 cores of the agent and 2.9 of the servers while cleaning.
In the two with about 200 s of steal time, it took 38 ms and **1.4 s**; the latter was during cleaning, and its cause was not traced.
