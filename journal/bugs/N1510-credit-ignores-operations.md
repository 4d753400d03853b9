# N1510: Small writes after large ones outlasted the age limit on disks limited by operations

**Status:** fixed.

**Found by:** an independent tester (a model).

**How it showed:** Three disks served one operation per 8 ms. One volume wrote large requests, and then 24 or 48 others wrote 4 KiB each. A power loss of all hosts took writes that were 2.2 to 3.5 s old.

**Cause:** Credit was measured and charged in bytes. The rate that entries of 256 KiB had shown covered hundreds of entries of 8 KiB, each of which takes the device as long.

**Fix:** `ThroughputMeter` also counts appends. A volume is charged at least the mean size of the measured entries for each undurable one, so the credit covers no more entries than were stored in 0.8 s.
That cost is at most the credit times the latency of an append, divided by 0.8 s, which is what an entry costs a device without parallelism. So it vanishes on fast disks, and wherever the entries have similar sizes.

| Version | Longest lag, simulated with 48 volumes |
|---|---|
| Before | 7.7 s |
| The cost is limited by the device's least latency | 7.7 s. That latency was near 0, and includes syncs, which the simulated device does not queue |
| By the latency of the last two appends | 1.4 to 2.1 s in three seeds. A suspended grant made the cost 0, and the credit already held then covered many entries |
| The credit in that limit is at least the used amount | Below 2 s |

The tester's script with 48 volumes had lags of up to 1.5 s, instead of 2.7 s or more.

**Cost:** Beside large writes on disks with a high latency, many light volumes exhaust the credit sooner, even if the device could overlap their entries.
A write that its volume's credit covers costs one more multiplication. That was not benchmarked.

**Test:** `AgeLimitTest.HoldsForSmallWritesAfterLargeOnesOnDisksThatAreLimitedByOperations`.

**What remains:** The tester once saw a lag of 2.15 s on such disks when eight volumes of another agent began to read. That was not examined.
