# N1139: Rebalancing moved thousands of almost empty columns

**Found by:** an independent tester (a model). Two volumes with 256 MiB and 58 with 1.5 MB on 500 small disks caused 2,365 moves, although 258 replicas held the data.

**Cause:** A transfer took every column of a triple that fitted, however small. A column's size also includes the allocated, unwritten ends of its open extents, which far exceeded the data of the light volumes.

**Fix:** Rebalancing leaves out a disk's smallest columns whose live data together is less than 2% of the mean fill. Room on a target is still judged by the occupied bytes.

**What failed:** The same rule on the occupied bytes passed its unit test, but left 424 and 836 columns moving at once on real processes.

**Cost:** A triple is split more often, within the limit on distinct triples.

**Tests:** `MovePlanTest.RebalancingMovesNoColumnThatIsTooSmallToMatter` and `RebalancingMovesNoColumnForTheUnwrittenEndsOfItsExtents`.
