# N324: A few fast disks beside slow ones lower the write rate (open)

**Found by:** An independent tester (a model), core part.

**Symptom:** With 150 ms per operation on four of six disks, a volume wrote 2 MB/s with a durability lag of 4 s. With all six slow it wrote 10 MB/s. The host was loaded.

**Cause:** By reading: the target latency of every window follows from the least latency of the thread, which the slow disks never meet. Their windows stay at the minimum.

**Fix:** None tried. A target per disk would let a slow disk keep a long queue, which is what [K52](../README.md#known-issues) needs less of.

**Cost:** None.

**Test:** `MixedDiskLatencyTest`, an expected failure.
