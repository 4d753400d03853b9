# K65: a slow disk stays underused while the others fill (open)

Already recorded by the developers (models).

**How it showed.** With one of six disks 8 ms slower, that disk received under half of its share of a durable volume. On smaller disks writes stopped while it was 30% used.

**Cause.** Flushes avoid the slow disk. When they use it, opening an extent exceeds the deadline of 20 ms, so the record is redirected and the disk is skipped until it answers.

**Fix.** Partial. The changes of N52 prefer its columns once the others are over half full. It now receives about 7.2 MiB, where the original test demands 8 MiB.

**What failed.** Using the slow disk from 15% more free space instead of 25% gave 7.6 MiB, and a stronger preference by price 7.1 to 7.5 MiB. The writer would have to wait for the disk beyond its deadline.

**Cost.** None beyond N52.

**Test.** `SlowDiskTest.WritesDoNotStopWhileItHasSpace` passes. The original limit of `IsUsedAgainBeforeTheOtherDisksFill` is an expected failure.
