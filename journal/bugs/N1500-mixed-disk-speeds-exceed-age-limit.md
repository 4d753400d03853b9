# N1500: On disks of very different speeds, a power loss took flushed writes of 3 s

**Status:** fixed for the reported load. With slow disks of 3 MB/s, the limit still has no margin. Release 0.2.0 has the whole bug.

**Found by:** an independent tester (a model).

**How it showed:** Three disks wrote a constant 1 MB/s and five 40 MB/s, and 32 wide volumes began a burst. A light volume that lay only on the slow disks lost flushed writes that were 2.5 to 3.1 s old, in 4 of 5 runs.
With all disks slow it lost none. The wide volumes reported lags of up to 8.3 s, but lost no old write in five power losses.

**Cause:** Credit is not bound to the column that an entry uses, as in N701. Wide volumes take credit from fast columns, and send credited entries to the slow disks too, far beyond their grants there.
The disk serves credited appends oldest first, so the entry of a volume that kept to its grant waits behind them.
A trace showed two further paths. At the onset the fast columns look stalled, so entries and redirects went to the idle, slow ones. And when all columns look stalled, an entry took the first one of the layout.

**Fix:** `ColumnCreditCheck` compares an entry and the thread's outstanding bytes with its credit at each slow member. If it exceeds that, and another column has 1.5 times as much, all three paths avoid the column.
A member is slow if it has less credit than an idle disk, or a latency above 20 ms and above that of the other column. Every 64th entry ignores old measurements, so that a disk that has recovered is used again.

| Version, ten simulator seeds at 1 and 40 MB/s | Longest lag of the light volume |
|---|---|
| Avoid a column only after a latency of 100 ms | 2.8 to 5.8 s, no gain: the first round trip fills the slow disks |
| Also for low credit, and delay redirects | 1.5 to 4.8 s |
| Prefer a fast column that looks stalled | 0.3 to 2.4 s |
| Check the credit when all columns look stalled | 0.2 to 0.8 s, but equal disks delayed a write of `RebuildLoadTest` by 113 ms |
| Require a higher latency than the other column's (final) | 0.2 to 1.95 s |

**Cost:** Under such an overload, fast disks fill sooner than slow ones. If the only fast column hangs, it gets entries for 0.5 s, and their redirects wait for 1 s. The processor time of the check was not measured.

**Test:** `MixedDiskSpeedTest`, whose loads gave lags of 3 to 5 s before. With the tester's script, the lag stayed below 0.6 s in two runs.

**What remains:** An idle disk of 3 MB/s grants as much as a fast one, so the first entries cannot avoid it. At 3 and 60 MB/s, one of 40 seeds (`FIRN_SCENARIO_SEED=14`) had 2.02 s, and one run of the script 2.08 s, without a loss.
A slow column with three members is still preferred to a fast one with two.
