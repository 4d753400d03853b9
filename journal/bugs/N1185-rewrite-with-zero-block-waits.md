# N1185: On a full cluster, rewriting a page with a block of zeros waited for good

**Found by:** An independent tester (a model), on real processes, and another by reading.

**Symptom:** A guest rewrote a page of 16 KiB whose third block was zero, as before. The write waited with `cluster_full`, and so did all later requests of the volume.

**Cause:** The zero block was stored as a hole, and admission took a write for growth unless all of its sectors were mapped.

**Fix:** Admission compares the bytes that a write stores with those that it replaces. See [net growth](../net-growth.md).

**Cost:** On full disks, such a write is scanned for zeros twice, and copied twice if it comes from a vhost-user-blk guest.

**Test:** `KnownSpaceTest.PageWithABlockOfZerosIsRewritten`, `SpaceInvariantTest`, and `WriteStagerTest.IgnoresTheFillOfAPayloadThatWasReplacedByACopy`.
