# N511: The loss of one of three racks paused writes, and left two copies for good

**Found by:** An independent tester (a model).

**Symptom:** Guests paused for 4 to 5 s, and no third copy was made.

**Cause:** The rack's silent servers excused each other as a general overload. A replacement needed a third rack.

**Fix:** The writer compares failure domains, and a rack past its grace period no longer counts as one. See [the design](../double-faults.md).

**Test:** `WriteDelayTest` and `RackLossTest.ThirdCopyMovesToTheOtherRacksAndBack`.
