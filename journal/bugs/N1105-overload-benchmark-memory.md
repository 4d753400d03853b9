# N1105: the overload benchmark ran out of memory

**Found by:** the measurements of release 0.2.0.

**How it showed.** In `t11-fleet-overload`, the kernel killed processes on a machine with 128 GiB.

**Cause.** Most likely the benchmark's disks, which are sparse files in memory. The agent [stays within its limit](N1124-memory-above-the-limit.md) under overload.
One volume of 500 GB with the same load, on 48 such disks, stored a steady 1 GiB for its 256 MiB of data, which used 3.4 GiB of the disks. The files had 6 GiB after 30 s
and still grew slowly, because each extent starts in an empty slot. Sixteen volumes would need about 96 GiB.
With `discard_delay=1s` the files had 1.5 times the used bytes instead of 1.7, which is too little gain.

**Fix.** The workload has 8 volumes at depth 64 instead of 16 at depth 32. It has not been run at full size since, so the bug stays listed.

**Cost.** None.

**Test.** None: it needs a machine of that size.
