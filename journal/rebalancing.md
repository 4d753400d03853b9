# Moving columns without eroding the copysets

## Problem

New disks took only new volumes. Moving one member of a column makes a new disk triple, and there are 12 columns
per triple, so moving columns independently could multiply the number of triples by up to 12.

## How a member moves

| Option | Verdict |
|---|---|
| Mark the source absent and repair | No new code, but two copies during every move. Rejected. |
| Add a fourth member, promote it, remove the source later | Two active members can share a server, and the writer may mark the other two absent. Rejected. |
| Add a fourth member, then exchange it for the source in one change | Chosen. Abandoned if the column loses a member while the target shares a domain. |

The record does not name the source. A new leader removes the member in the target's domain, else a broken or
draining one, else the fullest. A wrong guess costs one further move.

## What moves

| Option | Verdict |
|---|---|
| Move each column to the triples that new volumes would use | Bounded, but one added server changes 438 triples: an estimated four times the necessary copying. Not built. |
| Move the columns of one triple together | Chosen. A whole triple that moves adds none, and a partial one adds one, which is allowed up to twice the canonical number. |

The planner alone, on synthetic columns whose sizes differ up to 16 times (`MovePlanTest`, `--gtest_output=json`):

| Step | Disks | Moved | Largest deviation from the mean fill | Triples |
|---|---|---|---|---|
| 3,000 volumes on 4 TiB disks | 2,000 | 32 TiB | 4.0% | 10,741 |
| One server of 10 added | 2,010 | 20 TiB | 4.0% | 10,741 |
| 200 disks of 16 TiB added | 2,210 | 1,177 TiB | 4.0% | 10,960 |
| From 200 disks, 30 servers of mixed sizes added and 15 drained | 360 | | 3.9% | 1,381 (limit 3,840) |

With real processes (`bench/measure_rebuild.py --disk-counts 64 --rebalance`), a disk of double size came within 10%
of the mean after 246 MiB were copied, in 261 s at a throttle of 1 MiB/s.

## Oscillation

Every move lowers the sum of capacity times squared fill, so plans end. Against noise there are three margins: start
at 8% and end at 4%, two checks in a row, and a column larger than the band moves only if the gap is three quarters
of its effect, where half would be a gain. A test lets four large columns fluctuate by 7% and expects no move.

Those margins do not hold for columns of a few extents, whose sizes change severalfold with every checkpoint. The argument
assumes constant sizes, and a rebalancing ended only with an empty plan. In seed 286 of d96a349, column 6 went from one disk
of a server to the other and back within 170 ms, and plans followed each other for as long as the guest wrote.

| Option | Verdict |
|---|---|
| Require a gain of several extents per move | The noise of a disk grows with its columns, and a busy column swings between 1.2 and 2 times its data. No bound |
| Freeze the sizes during one rebalancing | Ends that one, but the next starts two intervals later |
| Plan with each column's highest size so far | Converges, because the sizes are monotone and bounded. But a discard never rebalances, unless the marks expire |
| Never return a column to a disk that it has left | Bounded only by the number of disks |
| **Hold a member that rebalancing has added** | Chosen. Three moves per column and day for any sizes, and the old argument for constant ones |

These were compared on paper. Holds are in the leader's memory, and a new disk ends them, so that servers can be added one
after the other. `MovePlanTest` runs its balance tests with holds, under the same limits. Without holds, 10 of the seeds 1 to 500
fail the new check of the simulator. Its first version was wrong in seed 8100593 of 415adf5: the controller had not yet seen that
a drain was cancelled, and a member that a drain adds is not held. The check now starts 5 s later.

## Not measured

Foreground latency during a move. A move uses the copy path and the throttle of a repair, with less concurrency.
