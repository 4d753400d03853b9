# Map pages on demand, and one memory limit

## Problem

The whole block map was in memory, and recovery read all of it before serving.

- A full 500 GB volume has 208 MB of fragments at 19 kB each, 1 GB at 4 KiB, and 8 GB at 512 bytes.
  Nothing limited a tenant that writes scattered sectors.
- The checkpoint that ends a recovery rewrote every page that the tail touched. Random writes touch all
  30,000, so 30 volumes meant 6 GB to read and 6 GB to write three times before any guest resumed.

These are calculations; the old code was not timed at this size.

## Options

| Option | Why not, or why |
|---|---|
| Rewrite fragmented ranges until the map fits | Cannot help a tenant that writes every other sector, except by storing zeros. Does nothing for recovery. Not built |
| A page cache with loads before writes | The watermark would wait for a read, and a stalled disk would delay durability. Replay would still load every page. Not built |
| Pages as a base and appended changes | Chosen. A write never needs its page, and a checkpoint stores 8 bytes per change instead of 7 kB |

## What follows from blind writes

A change to an evicted page does not know what it replaces, so the replaced data stays counted as live.
An overcount only delays reclaiming. Each page remembers how many of its latest changes were blind, and the
next load settles them. A sweep loads such pages when the blind bytes pass 1/16 of the live bytes, when
the volume is idle, or when disks are low on space.

After recovery the counts are too low instead, which would delete live extents. Storing the counts in the
directory was the first idea, but it also needs each page's blind count on disk, and a count that is wrong
once would stay wrong for good. Recounting from the pages heals itself. Pinning the recovered extents until
then needed no change to the cleaner or the deletion rule.

The cleaner's remap is conditional on the old location, so it needs the page. Loading it for each fragment
would read up to 256 KiB per 512 bytes moved. Remaps of evicted pages are queued and applied once per pass.
The queue pins the source as well as the copy: otherwise the source's table index could be reused, and
the condition could match other data.

## Checkpoints became exact

A page's changes since the last checkpoint are a separate list, so the first change after S sets that list
aside (or copies the page, if it is due for a rewrite). The stored map is then the map at S, at no cost in
pauses, which is what a snapshot needs.

A first design staged rewrites when a page became due, under a memory budget that also triggered
checkpoints. On paper, a 1 GB map then wrote 21 MB of checkpoint per 16 MB of data. Deciding at the moment
when the page is set aside needs no budget, and the existing 5% rule sets the interval.

## Measured

One tenant writing uniformly scattered 512-byte sectors to a 500 GB volume for 120 s, depth 128, with
`agent.memory_limit=32M`, four servers on tmpfs. One run on a machine that was busy with other work:

| After | Fragments | Map if resident | Map and buffer | Agent's resident memory | Writes/s | Appended per written byte |
|---|---|---|---|---|---|---|
| 15 s | 4.5 million | 36 MB | 33.5 MB | 85 MB | 301,000 | 1.23 |
| 60 s | 14.8 million | 118 MB | 33.6 MB | 82 MB | 198,000 | 1.24 |
| 120 s | 27.0 million | 216 MB | 33.5 MB | 75 MB | 214,000 | 1.28 |

The recovery figures are in [the measurements of large clusters](fleet-measurements.md#recovery-on-one-machine).

## Left

- Counting a 26-million-fragment map takes about 1.7 s of one thread, mostly cache misses in the extent
  table. It runs in paced slices after the attach.
- A cleaning pass reads the whole map. With a map far above its share, that is the cost of each pass.
- Checkpoints of a full-size map were too frequent; `bursts-and-large-maps.md` has the fix.
