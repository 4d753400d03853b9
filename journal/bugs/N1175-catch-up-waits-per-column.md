# N1175: After a power loss, repair waited 0.2 s for each column of a disk

**Found by:** An independent tester (a model).

**Symptom:** With 900 columns on each of five disks, and one server that did not return, no repair had started after 90 s. `declare-lost` advised `--allow-data-loss` beside two complete copies.

**Cause:** A restarted member with a silent peer is catching up until it has listed the volumes in etcd. To protect etcd, it waited 200 ms per column. That measures the size of a listing, but not how many servers make one.

**Fix:** The wait is also at most 100 ms per registered disk, and each disk adds up to as much again, so that the listings do not coincide.
`declare-lost` says that copies are catching up, and advises no data loss, while they have a responding member to compare with. An attach that times out likewise advises it only if all peers of a copy are silent.

| Cluster | Wait before | Wait now (computed) |
|---|---|---|
| 5 disks, 900 columns each | 180 s | 2 s |
| 100 disks, 3,000 volumes of 34 columns | 612 s | 10 to 18 s |
| 2,000 disks, 3,000 volumes of 43 columns | 39 s, all at once | 39 to 76 s |

A fixed cap of some seconds would have let 200 servers list 3,000 volumes at once. A confirmation by the controller would need a read of etcd that provably follows the disk's opening, and so a new protocol.

**Cost:** In a large cluster the wait is up to twice as long. It delays no attach.

**Test:** `ManyColumnsTest` and `DiskLossTest.AdvisesNoDataLossWhileTwoMembersCatchUp`.
