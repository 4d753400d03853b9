# K52: Slow disks left writes unsaved for over 2 s (partly fixed)

**Found by:** Already recorded by the developers (models). [K34](bug-K34-unpaced-burst.md) has the first part of the fix.

**Symptom:** Under sustained load on disks of 6 MB/s, the durability lag reached 2.6 s.

**Cause:** The undurable limit never fell below 8 MB, which is 1.3 s of such disks. Entries were stored in batches, up to twice that late:
an append waits for the device's queue, and then for a journal batch behind the appends that have followed it.

**Fix:** While the last operation took 1 s to become durable and the disks store under 8 MB/s, the limit is what they store in half a second,
at least 2 MB.

**What failed:** Lowering the limit from a lag of 0.25 s made a write of `OverloadPacingTest` wait 0.6 s.

**Open:** The first 8 MB of a burst are acknowledged before any measurement, and take over 2 s below 4 MB/s. No design saves a write in time
if its disks slow down enough after the acknowledgement.

**Cost:** In that state, a write above the lowered limit is acknowledged only when it is stored, and disks with a latency above 1 s get
2 MB per round trip instead of 8 MB.

**Test:** `SlowBurstTest.IsPacedFromItsStart`, and the expected failure `TheFirstBurstIsSavedWithinTheAgeLimitOnSlowerDisks`.
