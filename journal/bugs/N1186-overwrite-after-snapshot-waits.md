# N1186: On a full cluster, overwriting data that was newer than the last snapshot waited for good

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A guest wrote a new range after a snapshot, and the cluster filled. An overwrite of that range waited with `cluster_full`, and blocked the volume.

**Cause:** A snapshot retains the open extents, and later writes and copies go into them. Admission judged by the extent.

**Fix:** A waiting write that replaces data in a retained extent has the snapshots' maps read for its pages. What none of them refers to counts as replaced. See [net growth](../net-growth.md).

**Cost:** Such a write waits for one read of each snapshot's directory, unless the previous one was in the same 16 MiB. A sweep frees its garbage.

**Test:** `KnownSpaceTest.DataThatIsNewerThanTheLastSnapshotIsOverwritten`, and `SpaceInvariantTest`, which also attaches the volume again.
