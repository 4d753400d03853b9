# N417: One disk with small extents filled the cluster (narrowed)

**Found by:** An independent tester (a model), core part.

**Symptom:** A server with `extent_blocks = 16` joined three with the default. A new volume then took 12.5 GB for about 50 MiB, and all writes waited with `cluster_full`.

**Cause:** A volume has the smallest extent size of its disks, and each extent takes a whole slot on every disk. A disk with larger extents than the others wastes its own space in the same way.

**Fix:** A server formats an empty disk only if a registered disk that is not lost has the same `extent_blocks`, or there is none. The check covers a start and `firn disk add`.
Formatted disks open as before, and a mixed cluster takes new disks of each of its sizes.

**Not fixed:** A cluster that is already mixed keeps the waste. One can also become mixed if disks are formatted before any has registered, or while etcd is unavailable, where a server must still start.
Placing volumes on one size only would remove targets of repairs and drains from such clusters, and refusing registrations would keep them from starting on an empty etcd.

**Cost:** A cluster cannot change its extent size by replacing disks. Without etcd, formatting waits for 2 s.

**Test:** `OpenTest.FormatsNoDiskWithAnotherExtentSizeThanTheCluster` and `OpenTest.AcceptsEachExtentSizeOfAMixedCluster`. `VolumeManagerTest.PlacesAVolumeOnDisksOfOneExtentSize` is an expected failure.
