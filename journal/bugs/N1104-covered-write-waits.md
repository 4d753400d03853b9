# N1104: A large write waited although `writable_bytes` covered it

**Found by:** An independent tester (a model), on real processes.

**Symptom:** On disks of 512 MiB with about 40 MB of `writable_bytes`, a write of 32 MiB that added 4 KiB waited with `cluster_full` for good.

**Cause:** Twice the write had to fit into the free space of one column. Only a write without any new sector could reserve its size instead.

**Fix:** Every write that exceeds that space reserves its size, and only its [net growth](../net-growth.md) must fit outside the reserve. The disk checks that for all reserved writes together.

**Cost:** `SpaceRequest` gains a field. A server of 0.2.0 ignores it, so only the writer checks the growth there.

**Test:** `KnownLargeWriteTest.WriteThatAddsLessThanTheWritableBytesCompletes`, `SpaceLedgerTest.GrowthOfAllReservedWritesFitsIntoTheSharedSpace` and `SpaceInvariantTest`.
