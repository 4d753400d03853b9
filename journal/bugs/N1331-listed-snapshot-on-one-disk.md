# N1331: `snapshot list` showed a snapshot whose root was on one disk

**Found by:** An independent tester (a model), as a lead. The simulator reproduced it.

**Symptom:** A host failed during `snapshot create`. `snapshot list`, which the manual recommends after a timeout, showed the snapshot. After an attach while one server was down, it was gone.

**Cause:** A reader took the highest root of any disk. The failed writer had reached one disk, and a recovery needs only the other two.

**Fix:** The list uses the highest root that two active members of a column have or exceed. It skips a root only if two complete members of every column lack it, because one of them may have an old image.
Taking the lower of two answers would have hidden a confirmed snapshot in that case.

**Cost:** One more request to each member for a list. If the writer has failed, one disk has its last root, and another member of that column is silent, the list fails with `unavailable` until that member answers or is absent, or the volume is attached.

**Test:** `InterruptedSnapshotTest` in `tests/simulation/scenarios/snapshot_test.cc`.
