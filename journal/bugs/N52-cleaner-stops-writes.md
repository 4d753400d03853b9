# N52: writes stopped for good beside garbage

Found by an independent reviewer (a model) in fresh draws of a committed scenario. K66 is the same test with its original fill.

**How it showed.** At 75 to 78% live data and without a fault, 7 of 400 draws of `FullClusterOverwriteTest` stopped with `cluster_full`.

**Cause.** Dumps of the stopped states showed three.

1. The copy budget was released when a victim's ranges were queued, so up to 64 records were in flight. Each was split at an extent's end and pinned all its sources
   until both parts were stored. The first parts took the reserve, and no victim became free.
2. Cold records ignored free space, and the log saw only a column's fullest disk. Two of four disks filled while the others had 16% free, and every column had one of the two.
3. Up to five open extents per column held the last garbage, and the cleaner never selects an open cold extent.

**Fix.** Records in flight count against the budget, a source is released as soon as its ranges are stored, and in the reserve copies fill one extent at a time.
Below a mean free fraction of a half, every record avoids columns whose mean price of space is 15% above the others'; each reply updates all columns on its disk.
On full disks without a victim, the cleaner closes the open extents and packs them through the agent.

**Wrong guess.** A column's grant seemed never to return while its disk stays full. It does return with each deleted extent.

**Cost.** While it packs, a volume cleans through the agent. Selecting a column reads every column's price on disks that are over half full. Neither was measured.

**Test.** `Regressions/FullClusterOverwriteTest` has one draw per cause. They failed when the fix was written; a draw changes with any timing, and with the fix reverted a fourth failed. 800 fresh draws pass.
