# N324: A few fast disks beside slow ones lower the write rate

**Found by:** An independent tester (a model), core part.

**Symptom:** With 150 ms per operation on four of six disks, a volume wrote 2 MB/s with a durability lag of 4 s. With all six slow it wrote 10 MB/s. The host was loaded.

**Cause:** The target latency of every window follows from the least latency of the thread, which the slow disks never meet. Their windows stay at the minimum.

**Fix:** A disk reports the least latency of its device's recent writes and syncs, which no queue raises, and its window's target follows that. [Credits](../credits.md) bound the lag.

**What failed:** The target followed the least recent latency of an append to a whole column, if that exceeded twice the usual target. In `MixedDiskLatencyTest`, the rate rose
from 3.9 to 11.1 MB/s, which confirms the cause. But the latency of a large append does not tell a disk with a fixed delay from one with little bandwidth, which then only gets a longer queue.
With writes of 1 MiB and four of six disks at 4 MB/s, the longest lag rose from 1.6 to 2.9 s, beyond the bound of 2 s. With two of three disks at 6 MB/s, it rose from 1.25 to 2.05 s.

A factor of 1 or 2 instead of 4, and a minimum over periods of 5 s instead of 0.5 s, also had lags above 2 s at 4 MB/s. The factor of 1 did not raise the rate. All figures are simulated, with one seed.

**Cost:** None.

**Test:** `MixedDiskLatencyTest`.
