# K33: writes stopped after a server died on a well-filled cluster

Already recorded by the developers (models). K61 is its weakened test.

**How it showed.** At 58 to 77% live data, writes stopped for 30 s or for good, although nearly half of the used space was garbage.

**Cause.** Beside N54 and N52, there were three. The cleaner took no victim with over 35% live data from an impaired column, because its copy would have three replicas instead of two; with all garbage in such columns it
stopped. And each manifest waited 1 s for the dead member before the next was sent, so the other members kept deleted extents. A third remained in 2% of the draws: a checkpoint that freed nothing was followed by 100 ms of sleep.

**Fix.** While space is scarce, a column with two members compacts its victims in place, and the limit of 35% applies only to a column with a silent member on disks that are not full. A newer manifest no longer waits for a member that has left, or is silent while space is scarce. That sleep ends when another extent is dead.

**Cost.** On such a cluster, cleaned data keeps two copies. New writes have two copies when no whole column has space, as before.

**Test.** `DeadServerTest`, and `WellFilledClusterTest` with its original limit of 100 ms. In 408 draws no write exceeded it; in one, the last copy missed the 10 s allowed for the rebuild.
The tester's script also holds with default extents on disks of 2 GiB, with a longest wait of 0.4 s. Its original demand that health never understates the free space remains an expected failure (K61): open extents and recent garbage count as live data.
