# N1121: The return of a rack delayed writes

**Found by:** A developer (a model), in the simulator.

**Symptom:** At 70% of the links' capacity, writes took 47 to 174 ms after a rack returned (six seeds).

**Cause:** The columns of the rack had fallen behind, so `ColumnBalance` gave every other column an excess. All volumes sent everything to the returned servers. Without the balance, the same seeds had at most 7 ms.

**Fix:** A column does not make up for the bytes that it misses while a member is unreachable or has been silent for 500 ms. The six seeds have 0 ms. [Other designs](../disk-progress.md#the-return-of-a-rack) lost.

**Cost:** Per outage and volume, a column no longer regains up to 32 MiB.

**Test:** `RebuildLoadTest.ReturnOfARackDelaysNoWriteBy50Ms`.
