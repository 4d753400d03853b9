# N72: attaches took the reserve, and a server never rejoined a full cluster

Found by an independent tester (a model), volume part. K43 was recorded by the developers (models).

**How it showed.** After 30 clones were attached on a full cluster, a deletion timed out and no volume resumed. A server that was down while the cluster filled stayed `joining`.

**Cause.** Every attach stored a directory in a new extent, which may take the last slots. A copy never used the reserve, but the column on the other members extended into theirs.

**Fix.** On full disks, a recovery that changed nothing commits the previous directory under its generation, as a handover does, and the detach of a volume without extents stores nothing. If a joining member and an
active one both exceed 90% live data, `CopyColumn` has `may_use_reserve`, and after 10 s without a slot the copy may use the part of the reserve that writes may.

**What failed.** Letting the target decide from the state of its sources. It then filled any disk beside a full source, which `CopyLeavesSpaceToWritersAndWaitsForSlots` forbids.

**Cost.** A returning disk can become full. A server of an earlier release ignores the flag. K43 remains: the reserve is at most a quarter of a disk, so very many volumes that flush or crash on small full disks can still use it up.

**Test.** `FullClusterAttachTest` and `RepairSpaceTest.ServerThatWasDownWhileTheClusterFilledJoinsAgain`.
