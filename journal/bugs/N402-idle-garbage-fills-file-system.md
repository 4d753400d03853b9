# N402: Idle volumes keep garbage on a full file system (fixed)

**Found by:** A lead of an independent tester (a model).

**Symptom:** Three sparse disk files shared a file system of 1,200 MiB. Ten idle volumes with 256 KiB of data each stored 7 MiB, and a write to another volume waited with `cluster_full` for over 40 s.
It continued after each of them had received a trim.

**Cause:** An idle volume may keep one slot of garbage, because its copy takes a slot too. In a sparse file, the copy takes only its own blocks.

**Tried:** Without that allowance while the grant has no backing bytes, the test passes, and each volume shrinks from 4,416 to 276 KiB. It was not kept: all idle volumes would
then copy extents with as little as 2.5% garbage at once, and nothing limits those copies to the file system's reserve. That risk was not measured.

**Fix:** The allowance shrinks to one chunk as the free fraction falls from a quarter to 0, so that volumes clean before the file system is full.

**Test:** `IdleGarbageTest.IsFreedForAWriteOnAFullFileSystem`.
