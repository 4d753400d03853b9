# K65: a slow disk stays underused while the others fill

Already recorded by the developers (models).

**How it showed.** With one of six disks 8 ms slower, that disk received under half of its share of a durable volume. On smaller disks writes stopped while it was 30% used.

**Cause.** Flushes avoid the slow disk. When they use it, opening an extent exceeds the deadline of 20 ms, so the record is redirected and the disk is skipped until it answers.

**Fix.** A disk counts as silent only after four times its device's latency, up to 40 ms, so its records are no longer redirected when they open an extent. The changes of N52 had
already preferred its columns once the others are over half full, which gave 7.2 MiB of the required 8, and still stopped writes in 4 of 30 draws.

**What failed.** The same allowance under a backlog raised the failures of the slow-disk seeds from 3 to 8 of 300, so it applies only with at most 80 KiB outstanding, which gave 4.
Using the slow disk from 15% more free space instead of 25% gave 7.6 MiB, and a stronger preference by price 7.1 to 7.5 MiB.

**Cost.** A stall of a slow disk is detected up to 40 ms later.

**Test.** `SlowDiskTest.IsUsedAgainBeforeTheOtherDisksFill` with its original limit, and `WritesDoNotStopWhileItHasSpace`.
