# N504: `writable_bytes` was 0 with one of three servers down

**Found by:** An independent tester (a model).

**Symptom:** At 4% live data, `firn status` reported 0 writable bytes while guests kept writing.

**Cause:** The figure required three working failure domains, but writes continue on two copies.

**Fix:** While two of at least three registered domains work, it is computed for two copies. A third server that is smaller than the others lowers it again when it returns.

**Test:** `CapacityTest.WritableBytesCanBeWrittenWhileOneOfThreeServersIsDown`.
