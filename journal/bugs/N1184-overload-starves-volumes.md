# N1184: Overload from several agents starved most volumes

**Found by:** An independent tester (a model).

**Symptom:** With 64 volumes of eight agents on disks of 20 MB/s, the median volume got 0.11 to 0.20 MB/s and the fastest 3.1. Writes took 25 to 36 s.

**Cause:** The volumes' backlogs together exceeded the credit. Credited entries then got 7/8 of each disk, and a thread without credit measured only the rest, so it never regained any.

**Fix:** Every volume is [paced to its share](../fair-pacing.md), within the credit. The same load now gets 0.71 to 0.81 MB/s, and its longest write is 2.9 s at a mean of about 1.7 s.

At 0.1 MB/s per volume the onset still left some threads without credit, and the least share was a ninth. So a disk suspends all grants for 1 s when an entry without credit has waited for 1 s behind credited ones.
Suspending them for 0.5 s left a quarter of a share, and for 1 s over a third.

**Cost:** Two added fields on the wire. During a suspension, writes to that disk are acknowledged late. The lag of one overloading volume is about 0.3 s instead of 0.25.

**Test:** `KnownOverloadTest.EveryVolumeGetsAFifthOfItsShare`, `FleetOverloadTest`, `CreditLedgerTest` and `DrainMeterTest`.
