# K52: Slow disks left writes unsaved for over 2 s (open)

**Found by:** Already recorded by the developers (models). [K34](bug-K34-unpaced-burst.md) has the first part of the fix.

**Symptom:** Under sustained load on disks of 6 MB/s, the durability lag reached 2.6 s.

**Cause:** The undurable limit never fell below 8 MB, which is 1.3 s of such disks. Entries were stored in batches, up to twice that late:
an append waits for the device's queue, and then for a journal batch behind the appends that have followed it.

**Fix:** None.

**What failed:** After a lag of 1 s, or of 0.25 s, the limit was lowered to what the disks store in half a second, at least 2 MB. The lag then
stayed under 2 s, but cases of `OverloadPacingTest` with limited disks failed. It also left the first 8 MB of a burst, which are acknowledged
before any measurement and take over 2 s below 4 MB/s.

A shorter device queue was tried too: what the disk had completed in the last 0.1 to 0.2 s, at least 1 MiB, instead of 8 MiB. At 6 MB/s the lag fell from 2.6 to 1.8 s
in the simulator, but with processes on an overloaded host three of eight runs still exceeded 2 s, against seven. It was withdrawn, because it starves disks with a high latency:
with 400 ms per operation, `test_full_volume_recovers_and_is_emptied_by_discard` had not ended after 8 minutes instead of taking 4, and a member was marked absent.

Such a latency also exceeds the bound without any change: two runs of 20 s on that host had a lag of 5 and 15 s.

**Test:** The expected failure in `SlowBurstTest.IsPacedFromItsStart`.
