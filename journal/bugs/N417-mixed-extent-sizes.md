# N417: One disk with small extents filled the cluster (fixed for new volumes)

**Found by:** An independent tester (a model), core part.

**Symptom:** A server with `extent_blocks = 16` joined three with the default. A new volume then took 12.5 GB for about 50 MiB, and all writes waited with `cluster_full`.

**Cause:** A volume has the smallest extent size of its disks, and each extent took a whole slot on every disk. A disk with larger extents than the others wastes its own space in the same way.

**Fix:** A server formats an empty disk only if a registered disk that is not lost has the same or a lower `extent_blocks`, or there is none. The check covers a start and `firn disk add`.
Formatted disks open as before, and a mixed cluster takes new disks of each of its sizes.

With [chunks](../chunks.md), a small extent takes 256 KiB instead of 8 MiB. But a disk holds only about two extents per slot plus three per possible column, so a large disk still filled early with them.
So a new volume gets the disks whose extents are one to two times one size, the size for which they have the most free space. Widening and rebalancing keep to such disks.
An exact match would leave a disk with twice the size unused, although it can be filled.

**Kept on purpose:** Repairs, drains and moves that separate failure domains use any disk that fits the extents, because a third copy matters more. So does a creation for which no such group spans three failure domains and its stripe width.
Existing volumes stay where they are.

**Cost:** A cluster cannot lower its extent size by replacing disks. Without etcd, formatting with a value below the default waits for 2 s.

**Also tried:** Refusing larger extents too, which makes every format wait for the disk records. That changed the random draws of `OverloadPacingTest`, and one case then drew a workload
(35 MB/s, writes of 64 KiB at depth 3) whose longest write took 220 ms, against the test's limit of 100 ms. That delay is within the range of K63.

**Test:** `OpenTest.FormatsNoDiskWithSmallerExtentsThanTheCluster` and `OpenTest.AcceptsEachExtentSizeOfAMixedCluster`. `VolumeManagerTest.PlacesAVolumeOnDisksOfOneExtentSize` covers the placement.
