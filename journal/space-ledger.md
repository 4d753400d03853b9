# A ledger per disk: only writers hold space, and jobs reserve theirs

## Problem

The reserve had four slots for every column of a disk, up to a quarter of it, and each column's grant was a fixed share. Fifty empty, detached volumes
left a busy one no grant, so its `fast` commits waited for the disks ([N520](bugs/N520-idle-volumes-take-the-reserve.md)). No column could borrow an unused share
([N203](bugs/N203-large-overwrite-waits.md), [K36](bugs/K36-scattered-overwrites-wait.md)). Nothing reserved the space of a copy or of the checkpoint that frees its victim.
With [chunks](chunks.md), four slots per column are no longer needed for open extents, but without them many cleaners could each stop halfway through a victim.

## Design

| Part | Job |
|---|---|
| `SpaceLedger` | Per disk, in memory. Two pools of fixed size, and an account per column with a writer. Its invariant: every held byte is free |
| `SpaceReserver` | Per volume. Jobs declare their upper bounds. When a record finds no column with space, it reserves their sum on all members of one column, or releases it |
| `SpaceAdmission` | Compares the undurable bytes with `SpaceOffer::reserved_bytes`, which is valid until `SpaceOffer::expiry_time`. It needs the map only on full disks |
| `ExtentTable` | Counts a closed extent in the largest unit that a disk of the volume states, so in slots while one runs commit 77667fd |

[The earlier design](space-grants.md) rejected grants that expire, because a writer that is cut off for longer loses its space. Here the write pool stays
free whether or not it is held: growth never takes it, so a writer that returns gets a share again, unless other volumes' overwrites have used it.

| Option, judged on paper | Why not |
|---|---|
| A request before every job | A round trip per victim at 900 MB/s of cleaning, although the pool is needed only on full disks. A partial copy in shared space harms nobody |
| Grants from the free space, which shrink as the disk fills | A fill outruns the 2 s for which a lowered grant must stay held, and reports `cluster_full` early |
| The disk lets one volume at a time into the job pool | Needs no message, but two disks of a column can choose different volumes |
| Equal shares for all recent writers | 1,000 light writers would leave a busy one 0.2 MB per column |

## What failed

- A reserve that followed the number of accounts exactly freed one chunk whenever a writer ended, and a waiting write took it. It now changes in steps of four accounts.
- A victim's job ended when its last copy had started, which released the reservation for up to half of it. 400 draws of the first `SimultaneousCleanersOnAFullClusterFinish` passed, but so did
  a ledger that let every job into the pool. With fuller victims and slower disks, 30 of 40 draws then failed, nearly all by stalling. Each copy in flight now declares itself.
- A write pool of ten extents did not fit the write of eight in `LargeOverwriteTest` beside a neighbour's share. It has twelve.

## Crowded

One run per row on a shared host with a load average of 50 to 100 on 32 cores, so the longest writes include its delays. 4,200 writes/s are offered.

| Version | Writes/s while cleaning | Longest write | Appended per written byte |
|---|---|---|---|
| 77667fd, on a quiet host | 1,430 and 1,890 | over 30 s | 24 for one volume |
| Chunks and the ledger | 4,227 | 1.9 s | Not measured |
| Also a checkpoint once dead extents exceed 1/16 of the allowance | 4,190 to 4,210 | 1.3 s | 1.4 |
| Also batches of at most 1/16 of a volume | 4,198 to 4,204 | 0.73 s; 0.35 s before any cleaning | 1.2 |

Each volume compared its dead extents with the headroom, which all of them share. And a batch freed at least four extents, a quarter of such a volume: all 100 reached their allowance
in the same second, and the disks went from full to 65%.

Half of Crowded, 50 volumes on six disks of 3 GiB, held its 2,100 writes/s for 135 s and appended 1.23 bytes per byte, 1.35 for the worst volume. No write waited for space; the longest took 50 ms at a load average of 80.

With 100 volumes of 16 MiB on those disks, the rate held at 1.45, but the disks ran full about every 20 s, and the longest write took 1.1 s in two runs. The free space settles at 2.4% there, which is under a second of the writes, and the cleaners react within about a second.
Crowded itself has 4.8%, or 3.4 s. Each volume allows only for its own rate. A disk could state the rate of all as demand; that was not built.

## At the limit

Real processes on tmpfs with default extents: six disks of 4 GiB, two volumes that together fill 90% of a third of the raw space (93% of the usable), 2,000 writes/s with a flush every 8. One run, on cores of its own.

| Phase | Writes/s | Longest write | Appended per written byte | Live data, of the usable space |
|---|---|---|---|---|
| Uniform, 10 s | 2,000 | 5 ms | 10.5 | 93.8% |
| Zipf, 10 s | 2,000 | 4 ms | 8.9 | 93.8% |
| Uniform, 20 s, while a server dies and is declared lost | 2,000 | 9 ms | 16.4 | 95.4% |

No copy started, and the six columns were reported as `column_waits_for_space`. The live share still rose, because writes prefer columns with three copies. With eight disks of 400 MiB at 86%, it stayed between 90% and 92.5% for 80 s:
once the whole columns are full, writes go to the others.

## Beyond the limit

Eight disks of 700 MiB with extents of 1 MiB, filled to 85% by four volumes that are offered 2,400 overwrites/s. A fifth writes new data until it waits. It took every byte that the cleaners could free,
and the rule that makes room for a waiting write also held the overwrites to half of the cleaners' rate. Now a busy volume keeps a floor of garbage, and that rule applies only above 1.5 times its allowance.
The figures are for the second of two phases of 7 s, or 8 s in the first row. Each is one run.

| Floor | Writes/s | Appended per written byte | Live data, of the usable space | Copied per byte in the scenario, 20 draws |
|---|---|---|---|---|
| None | 930 | 21, and 28 in the first phase | 98.9% | 14.8 to 17.9 |
| 0.05 | 1,530 | 15.5 | 97.0% | 9.1 to 13.8 |
| **0.06** | 1,840 and 2,300 | 13.8 and 12.5 | 96.1% and 95.4% | 9.4 to 12.2 |
| 0.07 | 2,190 | 11.6 | 95.1% | |

A floor of 0.07 exceeds the 6.4% of garbage that fit at 90% of the raw space. With 0.06, the run of the previous section, in phases of 7 and 14 s, had a longest write of 6 ms, and 11.4 instead of 16.4 after the server's death.
The floor and the condition on the rule were not measured apart.

The overwrites still slowed down. New data took each peak of the free space, so the disks stayed at their reserve, and most copies went through the agent.

## A margin for overwrites

A disk now refuses new data (`ColumnSpace::refuses_new_data`) while its shared space is within a margin, and does not state that margin as free. The margin is 1/16 of what jobs have recently allocated beyond twice the space that they gained,
up to 1/64 of the disk, or half of that while a copy takes all space above 1/64. So it exists only while victims are over two thirds live, and an idle cluster still fills completely. Only the writer can tell new data from an overwrite, so it enforces the refusal.

The cluster of the previous section, with 1,200 overwrites/s offered and a flush every 8. A run has three phases of 8 s, on a host with a load average of 40 to 80 on 32 cores.

| Margin | Writes/s | Longest write | Copied by servers | Live data, of a third of the raw space |
|---|---|---|---|---|
| None | 960 to 1,075 | 3.7 s | 0 to 48% | 91.8% |
| 1/64, only for columns whose writes have waited | 1,200 | 18 ms | 88 to 96% | 90.1% |
| 1/256, during any cleaning | 1,200 | 113 ms | 40 to 54% | 91.1% |
| 1/128, during any cleaning | 1,200 | 11 ms | 64 to 82% | 90.4% |
| 1/128, during expensive cleaning, two runs | 1,053 to 1,200 | 1.2 s and 206 ms | 15 to 80% | 90.9% |
| 1/64, during expensive cleaning, two runs | 1,200 | 52 and 31 ms | 75 to 96% | 90.3% |
| **The same, but only 1/16 of the recent bytes** | 1,200 | 13 ms | 88 to 95% | 90.2% |

- The second row needs no new field, but failed in the simulator: a volume that grows more slowly than the others clean first waits when the space is already gone.
- The two rows of two runs ran at the same time. With 1/128, new data crept on whenever the cleaning paused.
- With all of the recent bytes, the script of [N521](bugs/N521-repair-takes-guests-space.md) failed: new data waited for 4.4 s at 89% live data. Its busy volumes are small, so the margin took their garbage, which kept their cleaning expensive.
  With 1/16, it waited for 0.13 and 0.32 s, against 0.44 s without a margin. Its faster overwriters had 131 to 149 writes/s, against 161 to 166, and 166 to 169 once only urgent demand stated no free space.
- By arithmetic, 1/64 can stop new data at 89.3% if all volumes are busy. Disks of terabytes reach that margin only by copying gigabytes per second.
- Deriving the gain from the written bytes was rejected on paper: new data would shrink the margin by taking it. Omitting checkpoints from the cost left the simulator's disks without a margin.

**Still missed** ([N1022](bugs/N1022-overwrites-queue-beside-growth.md)): disks that fill while the other volumes are idle reach 94% live data. The same load then got 380 to 420 writes/s, and 450 to 480 with compaction during packing, which was not kept.
Stopping new data at 91% needs the live data of each disk, which only the controller's accounts have.

## A waiting write asks more often

`LargeWriteGetsSpaceBesideABusyNeighbour` missed its 2 s in 1 of 45 draws. A waiting write learns of free space only from the replies to its own requests, which were 0.5 s apart, while the free space beside a busy volume
rises and falls with each checkpoint. The interval now starts at 20 ms, and grows by a quarter each time.

## Fresh draws

Each draw ran 62 to 64 space scenarios with a new `FIRN_SCENARIO_SEED` and new parameters. It omitted the slowest: two of `LiveBytesTest`, and `IdleNeighbourTest`. The goal was 400 draws, which take about ten processor hours.

| Version | Draws | Failures |
|---|---|---|
| Before [the space accounts](space-accounts.md) | 46 | 5 of `DetachWithoutWritesTakesNoSpace`, 1 of `LargeWriteGetsSpaceBesideABusyNeighbour` |
| With them, the shorter interval and the fix of N357 | 26, and 91 of the latter test | None |
| Also with the floor | 16, and 45 of the former test, `RenewedSweepTest` and the two new ones | None |

A second series ran each scenario about space and cleaning by itself, cheap ones more often, for five processor hours. No scenario reached 400 draws.

| Version | Runs | Scenarios | Draws each: least, median, most | Failures |
|---|---|---|---|---|
| Before the margin | 10,014 | 109 | 18, 86, 215 | 19 of 53 ([N1021](bugs/N1021-padding-of-short-copies.md)), 1 of 135 ([N1020](bugs/N1020-log-tail-garbage.md)), and 2 of 85 whose disks were not full |
| Three intermediate ones | 11,470 | 113 to 114 | | 2 of N1021, 1 of a draft of the margin's test, and 1 in which three victims were below a block |
| With the final margin | 6,414 | 115 | 10, 52, 135 | 2 of 30 of `VictimsOfASaturatedDiskDoNotDelayThoseOfOtherColumns`, with seeds 950011 and 950020; not traced |

## A thousand volumes

The default development cluster held 1,000 attached volumes with one commit each in 4.7% of its space, with health `ok`. Of 2,500 further `fast` commits, none was late for lack of credit or space, also with disks that took 20 ms per operation.
With 40 ms and a load average of 210, 94 of 1,500 were, probably for lack of credit; the median over all volumes was 0.24 ms. One process that writes the volumes in turn does wait for the disks, because its flushes are ordered.

## Costs and limits

- The reserve of a disk is 3.9% of it, and at least 16 extents, however few columns it has. A large disk with few volumes had less.
- Each attached column adds 384 KiB to the reserve of its disks.
- The ledger does not know the garbage. [The space accounts](space-accounts.md) add it for the controller and `firn df`, and describe what a repair reserves.
- A detach on full disks waits up to 0.5 s for the victims in progress ([N357](bugs/N357-detach-takes-reserve-slot.md)).
- A sweep of snapshots whose directories share no section is still not split ([N115](bugs/N115-sweep-never-fits.md)).
