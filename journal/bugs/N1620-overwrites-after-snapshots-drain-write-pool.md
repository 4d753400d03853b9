# N1620: On a full cluster, overwrites after snapshots used up the write pool

**Found by:** An independent tester (a model), on real processes. It was a regression of [admission by net growth](../net-growth.md).

**Symptom:** 32 small guests overwrote data that was newer than their snapshots. 29 stopped with `cluster_full`, and so did a neighbour without a snapshot.

**Cause:** Admission counted the replaced data of retained extents as freed, but no sweep freed it:

- A sweep started only at an excess of two slots, and a pass needed garbage of an eighth of the data.
- That excess omits open extents. It also omits what is overwritten in a sweep's copies, or after an attach, until a reference scan has run.
- An open extent was closed only when a quarter of it was garbage.

**Fix:** On full disks, a pass needs garbage of 1/64 of the data, between a unit and a slot. A sweep starts when the unmapped bytes of retained extents have grown by twice that since the last one.
Unlike the excess, they grow with every overwrite. An open extent is closed at a sixteenth of garbage.

The first version kept the quarter. It served 32 guests, but 12 of 48 still waited for over 40 s, apparently because each could keep 1.7 MiB of garbage in its only extent.

**Cost:** On full disks, volumes with snapshots run more reference scans and passes, and a small one copies up to 15 times what it frees. Each can still keep a few units of the write pool.

**Test:** `KnownSpaceTest.OverwritesAfterSnapshotsReturnTheirSpaceToTheWritePool`.
