# N73: a large write starved beside a busy neighbour

Found by an independent tester (a model), history part.

**How it showed.** At 58% live data, a write of 32 MiB waited for over 20 s while a neighbour overwrote at full speed.

**Cause.** The waiting write lowered the neighbour's garbage allowance to 0, but not its write rate. The neighbour used all that its cleaner freed, so the free space never reached the size of the write.

**Fix.** While its disks state no free space and its cleaner runs, a volume writes at most half as fast as the cleaner frees, or half a slot per reclaim time.

**Cost.** The neighbour is slower meanwhile. K36 remains: if new data has filled the disks, no extent may have the 2.5% of garbage that makes it a victim, and overwrites wait until space is freed.

**Test.** `SpacePolicyTest.LargeWriteGetsSpaceBesideABusyNeighbour`.
