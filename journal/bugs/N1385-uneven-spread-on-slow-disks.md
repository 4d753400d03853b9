# N1385: On slow disks and a starved machine, some columns get 70% of their share

**Status:** open, and reduced.

**Found by:** CI. `test_writes_spread_over_all_disks[equally_slow_disks-*]` failed in both full runs after the commit "Pace every volume to its share of the disks", at load averages of 85 and more. Three runs by themselves had 91 to 95%.

**How it showed:** The least share was 76% and 70% of the mean, against a limit of 80%. In the second run four disks lagged, which fits the two columns that share one disk.

**Cause, as far as shown:** Starving the test on two cores, or at idle priority, did not reproduce it, with this code or with 0.2.0. Lowering the target latency below that of an unqueued append did: the least share was 17 to 70%.
The window of a *server* then admits one append, and a column needs three such windows at once. Some columns rarely find them.

**Change:** In a volume with 25 or more columns, a column that lags by 1.5 MiB and is not slow may have one entry beyond the windows. With the lowered targets, the least share was then 58 to 89%, and the largest up to 163%.
Allowing that only for every fourth entry gained less. The scheduling delay of replies now also [raises the target](N1490-jitter-collapses-saturating-writes.md), but only with relay.

**Test:** `HighLatencyTest.WideVolumeUsesAllDisksEvenly`. The two cases stay expected failures that may pass, and enforce shares of 50 to 170% beside their unchanged limits.
