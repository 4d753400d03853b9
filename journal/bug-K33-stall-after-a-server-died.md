# K33: writes stopped after a server died on a well-filled cluster

Already recorded by the developers (models). K61 is its weakened test.

**How it showed.** At 58 to 77% live data, writes stopped for 30 s or for good, although nearly half of the used space was garbage.

**Cause.** Beside N54 and N52, two. The cleaner took no victim with over 35% live data from an impaired column, because its copy would have three replicas instead of two; with all garbage in such columns it
stopped. And each manifest waited 1 s for the dead member before the next was sent, so the other members kept deleted extents.

**Fix.** While space is scarce, a column with two members compacts its victims in place, and the limit of 35% applies only to a column with a silent member on disks that are not full. A newer manifest no longer waits for a member that has left, or is silent while space is scarce.

**Cost.** On such a cluster, cleaned data keeps two copies. New writes have two copies when no whole column has space, as before.

**Test.** `DeadServerTest`, and `WellFilledClusterTest` with its original limit of 100 ms. Its original demand that health never understates the free space remains an expected failure (K61): open extents and recent garbage count as live data.
