# N1440: Bursts of ten agents on disks that had just slowed down exceeded the age limit

**Found by:** A developer (a model), in seed 930163 of `--only-slow-disks`.

**Symptom:** Ten agents started within 0.2 s on six disks that had just fallen to 1 MB/s, and one had a lag of 2.02 s. Builds without the latest credit changes had 1.91 to 1.93 s.

**Cause:** Each thread got the 80 KiB for a lone commit from *every* disk, which exceeded the 512 KiB that a disk may have unproven.

**Fix:** That amount counts once per thread. The seed then had 1.91 s, and 500 fresh seeds passed.

**What remains:** The margin is small. First entries of half a disk's credit, which spread it over the columns, gave 1.94 s and were not kept. Redirects before any disk has stated its slowdown may add copies; that was not traced.

**Cost:** Beside more than six threads, a burst has less credit for its first round trip: down to a quarter beside 26 or more.

**Test:** `CreditAccountTest.TheShareForALoneCommitDoesNotAddToTheCreditOfOtherDisks`.
