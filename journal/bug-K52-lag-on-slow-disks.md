# K52: Slow disks left writes unsaved for over 2 s (open)

**Found by:** Already recorded by the developers (models). [K34](bug-K34-unpaced-burst.md) has the first part of the fix.

**Symptom:** Under sustained load on disks of 6 MB/s, the durability lag reached 2.6 s.

**Cause:** The undurable limit never fell below 8 MB, which is 1.3 s of such disks. Entries were stored in batches, up to twice that late:
an append waits for the device's queue, and then for a journal batch behind the appends that have followed it.

**Fix:** None.

**What failed:** After a lag of 1 s, or of 0.25 s, the limit was lowered to what the disks store in half a second, at least 2 MB. The lag then
stayed under 2 s, but cases of `OverloadPacingTest` with limited disks failed. It also left the first 8 MB of a burst, which are acknowledged
before any measurement and take over 2 s below 4 MB/s.

**Not tried:** A shorter device queue on slow disks, so that a journal batch waits less.

**Test:** The expected failure in `SlowBurstTest.IsPacedFromItsStart`.
