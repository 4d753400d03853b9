# The cost of lone commits and of checkpoints

Most guests are nearly idle. One 16 KiB commit is five blocks on three replicas, or 3.75 times its size, and the target is 6 times.
Nothing showed the real figure, because `appended_bytes` counts only records. `device_written_bytes` now counts every write.

On 128 disks, with a 500 GB volume that holds 1 GiB, for 60 s per row. 0.1.0 was measured with the kernel's `write_bytes`.

| Commit every | 0.1.0 | Now, without device checks | Now, with them |
|---|---|---|---|
| 7 s | 168 | 4.5 | 52.5 |
| 4 s | 24.8, of which one checkpoint is about 15 | 4.6 | 32.0 |
| 0.1 s | 7.3 | 4.6 | 5.3 |

A [device check](device-health.md) then wrote 4 KiB per disk every 5 s, and one guest was charged for 128 disks.
These runs contain no checkpoint. The simulator's runs of 100 commits on 12 columns contain one: 4.7 on a filled volume, and
5.1 on an empty one, whose first append to each column opens an extent. A flush that misses its write's entry adds 1.5.
The cleaning of an aged volume comes on top, as the [space policy](../docs/internals/architecture.md#space) decides.

With device checks that write nothing, and every byte counted:

| Commit every | 128 disks, in this order (commits) | Simulator, filled volume | Simulator, empty volume |
|---|---|---|---|
| 0.1 s | 4.58 (600) | 4.05 | 4.27 |
| 1 s | 4.60 (60) | 4.50 | 4.84 |
| 7 s | 17.5 (9), with the checkpoint of all 669 commits | 4.76 | 5.12 |
| 60 s | 4.50 (8) | 4.76 | 5.12 |

The 677 commits on real processes took 4.75 together. That run is shorter than an hour, so it has no hourly write of an idle disk.

## The server's journal

A lone append raised its extent's limit, and the idle maintenance reset it. With the empty batch after each, in two mirrors, that was
eight blocks for five of data.

| Option | Blocks | Why not |
|---|---|---|
| Keep the limit, and record the length with some later batch | 0 | A last block that is damaged before a crash would look never written, for hours instead of 2 s |
| Keep the limit, and write one ordinary batch | 2 to 4 | 5.25 to 6.75 times, before any checkpoint |
| An end marker in the extent | 1 | It races with appends and repairs of that block, and shares their damage |
| **A provisional batch** | 1 | |

A provisional batch needs neither a mirror nor a successor, because without it the limit still finds the blocks. It is in the mirror that the
reader tries last, so a lost overwrite cannot hide its replacement. It could also replace the empty batch, but damage to a batch would
then be proved by one block instead of two. Open limits make a restart read more, so only one extent per column keeps one, and the limits
shrink when a disk has more than 1,024 columns. With 3,000 they advance every fifth commit, which by calculation gives 5.25 times.

## When an idle volume checkpoints

The old rule compared the log with the checkpoint's own bytes. Most of the cost was elsewhere: 16 KiB of journal on every disk that gets a
root or a manifest. The rule now includes that, and waits for six times the sum. A short log still has to be scrubbed, so two minutes of
silence or one day also suffice. A guest that writes every three minutes therefore pays for a checkpoint each time. A delay that adapts to the
guest would avoid that, but wastes its first checkpoints, and has state.

A wrong guess: that this was all. On an empty volume the padding of a commit is 25% garbage, so the cleaner copied it, and the dead extent
made a checkpoint due. An idle volume may now keep one slot of garbage.

## Roots

One write set commits a root, and recovery asks every column, so the other columns only hid a slow disk. Three columns now get it: 9 requests
instead of 129 at stripe width 128. Two readers may lack whole columns. A rebuild of the metadata needs the generation, attachment and
settings, so a root that changes these goes everywhere. A salvage needs the directory, so that column always gets the root; if it is lost,
the newest root would not have helped.

## The directory

The index already lists arbitrary ranges, so unchanged sections stay where they are, and the format is the same. Sections are cut by key,
because an inserted row would shift all later cuts by offset. They are recognized by 96 bits of hash, because a copy of the previous directory
would take 7 MB per volume. A synthetic directory of an aged 500 GB volume, in bytes per replica:

| Changed pages | Before | Now |
|---|---|---|
| 1 | 7,850,000 in about 115 records | 12,288 |
| 10 | the same | 57,344 |
| 100 | the same | 434,176; over 60 checkpoints 829,000 on average |

The average includes sections that leave extents with half a slot of garbage. The first rule exempted open extents, but map extents stay open on
several columns, and six of them were kept. Writes all over a volume still change every section, and each checkpoint still
encodes and hashes the whole directory, so the spacing of a busy volume's checkpoints is unchanged.

## With chunks and credits

One run on ext4 with 128 disks, counted by the kernel's tracepoint: a lone commit wrote 4.3, 5.0, 4.5 and 4.7 times its size at intervals of 0.1, 1, 7 and 60 s, in 300, 30, 4 and 4 commits without a checkpoint.
That omits the [measurements for credits](credits.md), which write about 7 KiB per second to each disk of an attached volume, with or without commits. With them, this cluster of one volume wrote 11 and 61 times at the first two intervals.

With a snapshot every 10 s of which 3 are kept, and one every 3 s of which 12 are kept, 300 writes/s to 1 GiB appended 1.08 and 1.10 bytes per byte in 90 s.
