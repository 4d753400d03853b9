# Garbage under snapshots and in detached volumes

## Problem

The space policy covered only what the cleaner of an attachment sees. Two kinds of garbage had other rules, or none.

- The sweeper held retained garbage to a tenth of the data after every deletion, also on empty disks. Under rolling snapshots
  nearly all extents are retained, so a busy volume was cleaned at 90% utilization and wrote each byte 7 times.
- Nothing cleaned a volume that was detached while busy. It kept 4.1 times its live data.

## One allowance

The volume's live bytes now include what only snapshots refer to, and one allowance follows from them. The cleaner and the sweeper each
have a share in proportion to their live bytes, and may use what the other leaves. Fixed shares were rejected on paper: just after a snapshot the
cleaner has no live data, and would copy hot extents at once. Both rank with `VictimQueue`. The sweeper's ratios, slack,
low-space mode and utilization limit are gone.

Real processes, uniform writes of 38 kB, bytes appended per byte written. One run each on a loaded host; the figures are byte counts.

| Data, writes/s, duration | Interval, snapshots kept | Before | After | Peak MiB before, after |
|---|---|---|---|---|
| 1 GiB, 300, 90 s | no snapshots | 1.25 | | 2,026 |
| The same | 2 s, 4 | 7.04 | 1.25 | 1,256; 2,117 |
| The same | 5 s, 2 | 5.87 | 1.25 | 1,267; 2,053 |
| The same | 1 s, 16 | 6.58 | 1.11 | 1,468; 2,134 |
| 256 MiB, 600, 70 s | no snapshots | | 1.47 | 628 |
| The same | 2 s, 4 | 4.49 | 1.25 | 524; 899 |
| The same | 10 s, 2 | | 1.23 | 1,073 |
| The same | 1 s, 16 | | 1.14 | 1,401 |
| 1 GiB, 1,000, 70 s, `busy_space_ratio=1.5` | 2 s, 4 | | 1.72 | 2,059 |

The gain is bought with space that the disks have to spare. The first rows overwrite the data only once, and include the time in which
the allowance fills. The simulator's `RollingWindowTest` measures after three overwrites, with writes that a block header pads by a quarter:
2.9 to 5.1 before, and 1.5 to 1.7 after. With a ratio of 1.5 most of its windows exceed 2, so the bound of 2 needs spare space.

### Extents that the window releases

A second scan of the maps, without the older half of the snapshots, shows which extents lose most of their data with the next deletions.
They are skipped while their garbage fits into half of the allowance. So no guess is needed about whether the window really rolls: if it
does not, the other extents are packed tighter, and on full disks nothing is skipped.

Wrong guess: that this would be a large part of the gain. Under random writes an extent almost never empties by itself. In the simulator
(32 MiB, six windows), skipping changed the amplification by +0.02 to -0.03 under uniform writes, and by -0.01 to -0.06 when 80% of the writes went to
an eighth of the data. It costs one more scan per pass, beside three.

### Full disks

A pass frees nothing before its end, and an interrupted one only adds garbage. So the copies and an estimate of the rewritten maps must fit into half
of the free space, or into the part of the reserve that the cleaner may use. Passes of the second kind continue on full disks, and grow as they
free space. With only a quarter of the grant, a pass on small disks had room for one victim and freed nothing; the minimum is two extents, as for the cleaner.

## Detached volumes

| Option | Verdict |
|---|---|
| Clean during the detach | Delays a guest's restart, and misses unclean ends and later rises of the price |
| The detach sets `reclaim_request_count` | That request is retried until it succeeds, so it would fence a salvage. The record cannot tell snapshot data from garbage |
| Store the garbage in the record | Unknown after an unclean end, and not written by old agents |
| **Measure from the checkpoint without fencing, then claim** | Chosen. It stores nothing, so a new leader measures again but claims nothing |

The record's stored and live bytes exclude most volumes without a read. A measurement loads the map once, and yields the fill of the disks at
which the allowance will fall below the garbage. The controller waits for that fill.

A salvage claims a generation but no attachment, and has no recorded end. It also writes no root. So the controller cleans only if the latest root is of
the record's generation, and claims only if that generation is still current. The same test excludes failed attaches and outdated records. Its price: such a volume,
and one whose controller crashed between the claim and the first root, is not cleaned until its next attach. The log after the
checkpoint of a lost attachment cannot be measured, so such a volume is [claimed regardless](bugs/N1020-log-tail-garbage.md).

A volume of 1 GiB, overwritten twice, trimmed and detached at once, used 4.12 times its live data after 90 s before, and 1.12 after.
