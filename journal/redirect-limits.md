# Three limits on redirects, measured apart

## Problem

Three rules kept redirects from multiplying an overload. Each had been added for one failure, and
none had been measured with the other two present.

| Rule | |
|---|---|
| Budget | After a burst of 64 MB, prompt redirects are limited to 5% of the bytes sent |
| Deferral | While the deadline is raised, a redirect waits for members that keep answering |
| Doubling | Each further copy of one record waits twice as long |

## Method

The simulator, 12 servers, 420 MB in writes of 256 KiB at 260 MB/s, one seed, all eight combinations.
Cells are bytes appended per byte written, and the longest durability lag. The last row is
`LimitedLinkTest` with 24 servers at 125 MB/s.

| Condition | All three | No budget | No deferral | No doubling | None |
|---|---|---|---|---|---|
| Every disk takes 0 to 100 ms | 1.02, 663 ms | same | 1.03, 642 ms | same | 1.03, 642 ms |
| 0 to 20 ms on every link | 1.02, 63 ms | same | 1.04, 91 ms | same | 1.04, 91 ms |
| A random disk stalls 40 ms, 150 times a second | 1.44, 134 ms | 1.49, 158 ms | 1.44, 113 ms | 1.43, 170 ms | 1.57, 115 ms |
| A random disk stalls 300 ms, 30 times a second | 1.26, 222 ms | 1.35, 382 ms | same | same | 1.35, 382 ms |
| A random disk stalls 60 ms, 300 times a second | 1.15, 584 ms | same | 1.26, 397 ms | same | 1.29, 446 ms |
| Payload share of a saturated link | 94% | same | 80% | same | 78% |

## Choice

The doubling is removed: it changed one cell, within what a different random sequence changes. A
column that missed the deadline is skipped anyway, so a record rarely gets a third copy.

The other two cover different failures and stay. When everything is slow, the deadline is raised and
the deferral acts. When disks stall in turn, the deadline stays at its minimum, every stall looks
like one slow disk, and only the budget acts. `OverloadTest` shows the budget with a burst of 16 MB:
1.33 with it and 1.51 without.

A wrong guess: the budget was added for a wide latency distribution, and has no effect there now.
