# N1500: On disks of very different speeds, a power loss took flushed writes of 3 s

**Status:** fixed. Release 0.2.0 has the bug.

**Found by:** an independent tester (a model).

**How it showed:** Three disks wrote a constant 1 MB/s and five 40 MB/s, and 32 wide volumes began a burst. A light volume that lay only on the slow disks lost flushed writes that were 2.5 to 3.1 s old, in 4 of 5 runs.
With all disks slow it lost none. The wide volumes reported lags of up to 8.3 s, but lost no old write in five power losses.

**Cause:** Credit is not bound to the column that an entry uses, as in N701. Wide volumes take credit from fast columns, and send credited entries to the slow disks too, far beyond their grants there.
The disk serves credited appends oldest first, so the entry of a volume that kept to its grant waits behind them.
A trace showed two further paths. At the onset the fast columns look stalled, so entries and redirects went to the idle, slow ones. And when all columns look stalled, an entry took the first one of the layout.

**Fix:** `ColumnCreditCheck` compares an entry and the thread's outstanding bytes with the grant of each slow member. If they exceed it, and another column has 1.5 times as much credit, all three paths avoid the column.
A member is slow if its grant is below that of an idle disk, or its latency above 20 ms. That latency expires after twice its value per holder, so the probing entries of all threads neither coincide nor fill the disk.

| Version, ten simulator seeds at 1 and 40 MB/s | Longest lag of the light volume |
|---|---|
| Avoid a column only after a latency of 100 ms | 2.8 to 5.8 s, no gain: the first round trip fills the slow disks |
| Also for low credit, and delay redirects | 1.5 to 4.8 s |
| Prefer a fast column that looks stalled | 0.3 to 2.4 s |
| Check the credit when all columns look stalled | 0.2 to 0.8 s, but equal disks delayed a write of `RebuildLoadTest` by 113 ms |
| Require a higher latency than the other column's | 0.2 to 1.95 s |

That version left 2.02 s at 3 and 60 MB/s, where idle disks grant equal amounts. When the first replies of a fast column multiplied a volume's credit, the slow column had waited no longer, and got seven times its grant.
It also compared entries with the thread's own measurement, which only entries refresh. So a column whose first entry had met a stall got no other (`test_writes_spread_over_intermittently_stalled_disks`),
and on equal disks the first columns that replied attracted the load: writes of `RebuildLoadTest` took up to 101 ms, against 22 ms without a check. Comparing only with the grant removed all three.

**Cost:** Under such an overload, fast disks fill sooner than slow ones. If the only fast column hangs, it gets entries for 0.5 s, and their redirects wait for 1 s.
An entry within its grants costs one comparison per member of the columns that can win the ranking. That was not benchmarked.

**Test:** `MixedDiskSpeedTest`, whose loads gave lags of 3 to 5 s before, now with a limit of 1.6 s. The tester's script had lags of 0.85 s, and of 1.12 s at 3 and 60 MB/s.

**What remains:** A slow column with three members is still preferred to a fast one with two.
