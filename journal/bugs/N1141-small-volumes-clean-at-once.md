# N1141: many small volumes clean at once, and writes take seconds (open)

**Found by** an independent tester (a model). No data was lost.

**How it showed.** With 40 volumes of 16 MiB at 46% live data, writes took 1.5 to 23 s once garbage had filled the disks.

**Cause,** from a trace of the test. Equal volumes reach their allowance together, at 3% free space. Their first victims need four times that space, so the disks are full at once, and every allowance falls to 6%.
All volumes then copy nearly all of their data, while dead extents wait 10 s and more for checkpoints behind those copies.

**Attempt.** Disks stated a lower free fraction in proportion to their writing columns, so that cleaning started with more room. In four settings the longest write was 33 to 57 s instead of 27:
the volumes still start together, and their copies raise the durability lag to 1.7 s before any space is freed. A fix must probably spread the starts, and limit what a slow writer copies at a time.

**Test.** `KnownCleaningTest.SmallVolumesKeepWritingWhenTheirGarbageFillsTheDisks`, an expected failure.
