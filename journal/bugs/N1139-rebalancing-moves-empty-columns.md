# N1139: Rebalancing moved thousands of almost empty columns

**Found by:** an independent tester (a model).

**Cause:** A transfer took every column of a triple that fitted, however small.

**Fix:** Rebalancing leaves out a disk's columns that are so small that together they hold less than 2% of the mean fill.

**Cost:** A triple is split more often, within the limit on distinct triples.

**Test:** `MovePlanTest.RebalancingMovesNoColumnThatIsTooSmallToMatter`.
