# K36: Scattered overwrites wait on a full cluster (fixed)

**Found by:** The developers (models).

**Symptom:** After new data has filled the disks, overwrites of one sector in each extent use up the column's grant, and then wait with `cluster_full`.

**Cause:** In the test, whose extents have 8 blocks, the stalled column had 769 slots of live data in 843 slots, and no extent was eligible for cleaning.
The rest is headers and padding, of which a copy in the reserve adds as much as it frees. With default extents, padding and trailers are about 1.5%, and a victim needs 2.5%.

**Fix:** The write pool is 1/32 of the disk, and a column that has used its grant may reserve what the others do not hold. That is more garbage than a victim needs. See [the ledger](../space-ledger.md).

**Test:** `ScatteredOverwritesContinueOnAFullCluster`.
