# Many slow writers take turns to clean

## Problem

The [price of space](space-policy.md) is a control loop: garbage may be 32 times the free fraction, or more in a small volume. With all volumes busy and 46% live data, each byte that a copy takes lowers
the sum of the allowances by 15 to 44 bytes, and the space returns only after a checkpoint. One fast volume corrects that within 0.1 s. Forty slow ones all saw the same excess,
and each freed it at once, because a log without a write for 5 ms counted as having nothing to spread the work over ([N1141](bugs/N1141-small-volumes-clean-at-once.md), [N1384](bugs/N1384-crowded-waits-behind-cleaning.md)).

A trace showed a second cause. A volume whose requests queue counts no column as responsive, and its mean free fraction is then 1. Just when the copies saturated the disks, the rules for scarce space were off, including that which starts a checkpoint for dead extents.

## Design

`SlowWriterLimits` applies to a volume that is not idle, writes under 25 extents per second, and has a mean free fraction below a quarter over all of its columns.

| Rule | Reason |
|---|---|
| It frees at most 1.2 bytes per byte written, or its excess within weight × 1 s if that is more | The rate of all volumes follows their writes, and not the free space |
| Its first batch starts at an offset that its id determines | Equal volumes that then clean at a constant rate stay out of phase |
| The victims of a batch hold at most 1/16 of the volume, or are a single extent | |
| The next batch waits until a checkpoint has deleted them, which is then due. One second of writes may be pending, and the wait ends after 5 s | A volume sees what it has freed before it copies more |
| Far above the allowance, or without free space, it frees its excess within 32 times what its last victim took, or 1 s | A waiting write gets its space as fast as before on idle disks, and saturated ones slow all cleaners |
| On full disks that time is 1 s, and all limits end while its log is blocked or it has not written for 1 s | Its next write may wait for its own cleaner |
| A column is cleaned out of turn only if it is fuller than the others | On equally full disks, that rule bypassed the pace |

The weight of a volume with under 32 extents of data is its number of extents, but at least 8, unless its allowance is below 1/32 of the free space. Forty volumes of two extents now leave about 10% free instead of 2%, which holds a victim of each.

## What failed

The longest write in seconds in `SmallVolumesTest`, one draw each unless stated. Its disks write 5 MB/s, of which the overwrites take the given share.

| Version | 40 volumes, 30% | 40 volumes, 45% | 10 larger volumes, 40% |
|---|---|---|---|
| Before, 28 s of load | 21 | 64 | 12 |
| Lower weight, offsets, 1.5 bytes per byte; 40 s of load from here on | 51 | 104 | 3.5 |
| Also the mean over all columns, and the wait for the deletion | 48 | 92 | 0.05 |
| Also single victims, 1.2 bytes per byte, and the slower freeing of an excess | 0.001 or less | 3.8 | 0.02 |
| The same with 28 s of load, 16 draws | | Over 1 in 8 draws | |
| **The larger of the two rates instead of their sum,** 16 draws of 28 s | | 0.08 at most | |

Sixteen volumes at 73% live data paused for up to 3 s while a batch was limited by the bytes that it frees: it then copied a quarter of the volume. With the limit on the victims' size, 16 draws had at most 0.4 s.

Without the rule for full disks, `SimultaneousCleanersOnAFullClusterFinish` failed in two of three cases, and with only its first half and no limit on the batch in 4 of 30 draws. Ending the limits on all full disks brought back pauses of up to 5.7 s in 3 of 10 draws. The chosen rule passed 30 and 8 draws of the two tests.

Rejected on paper:

- A random threshold that is drawn again after each victim. A volume with a high draw cleans several victims in a row, and the others keep their low draws.
- A limit on the volumes of one agent thread that clean at once. It does nothing for many hosts, and a stalled volume would hold its permit.
- The disks' count of writers, which was [tried before](bugs/N1141-small-volumes-clean-at-once.md): more room alone only postpones the common start.

## Costs

Small volumes keep less garbage: by calculation, 0.77 instead of 0.94 bytes per live byte at 46% live data. They write a checkpoint per victim. Writers of 200 MB/s or more, idle volumes and disks with ample space follow the earlier rules.
