# N1141: many small volumes cleaned at once, and writes took seconds

**Found by** an independent tester (a model). No data was lost.

**How it showed.** With 40 volumes of 16 MiB at 46% live data, writes took 1.5 to 23 s once garbage had filled the disks.

**Cause.** Equal volumes reached their allowance together, at 3% free space. Their first victims needed four times that space, so the disks were full at once, and every allowance fell to 6%.
All volumes then copied nearly all of their data, while dead extents waited 10 s and more for checkpoints behind those copies.

**First attempt.** Disks stated a lower free fraction in proportion to their writing columns. In four settings the longest write was 33 to 57 s instead of 27, because the volumes still started together.

**Fix.** [Slow writers take turns](../small-volume-cleaning.md), in proportion to their writes, and delete each victim before they copy the next. Small volumes leave more space free.

**Cost.** Small volumes on scarce space keep less garbage, and write more checkpoints.

**Test.** `SmallVolumesTest.KeepWritingWhenTheirGarbageFillsTheDisks`, with four loads. The other two pauses that were listed under this id, of 50 ms at a disk stall and of 1.4 s on Crowded, were not traced.

**Remaining.** Of 30 fresh draws of each load, one of the first load had a write of 2.2 s (`FIRN_SCENARIO_SEED=3003`). It was not traced, and that seed passes after later changes of timing, none of which claims a fix. On real processes the longest write took under 0.05 s at 30% of the disks' bandwidth, and 0.6 s at 44%.
