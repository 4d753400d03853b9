# K34: the first burst was not paced (partly fixed)

Already recorded by the developers (models). K52 has the same cause, and K63 is its weakened test.

**How it showed.** On disks of 5 MB/s, writes stopped for over 15 s. On disks of 3 MB/s, a host failure lost a write of 32 MiB that had been flushed 6 s earlier.

**Cause.** A volume took 256 MB before its first entries were stored, and so before it had a drain rate.

**Fix.** The undurable limit starts at 8 MB, and grows to what the disks have lately stored per second of busy time, up to eight times the recent bytes. A larger write is acknowledged when it is stored. The tester's script then had a longest wait of 0.6 and 1.1 s, and a lag of 1.6 and 2.1 s, in two runs.

**Not tried.** Lowering the limit below 8 MB once the disks are known to be slow. On disks with over 1 s of latency it would shrink to one write at a time.

**Cost.** In the simulator, a burst of 1.1 GB/s over links with 20 ms of jitter waits once for 17 ms instead of under 1 ms. The first write above 8 MB after a pause has the latency of a durable one. A total outage under a light load stops acknowledgements at 8 MB or more instead of after 2 s.

**Test.** `SlowBurstTest`. Expected failures: its lag of at most 2 s at 6 MB/s, which is 2.6 s because the watermark advances in batches (K52), and the original limits of `OverloadPacingTest` on slow disks (K63). No design saves a write in time if its disks stop after the acknowledgement.
