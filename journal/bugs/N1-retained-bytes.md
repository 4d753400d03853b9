# N1: A clone of a running volume made that volume unreadable

**Found by:** An independent tester (a model), volume part.

**Symptom:** Clone a snapshot of an attached volume, let a sweep run, write, and detach. The volume and its snapshots then failed with
"invalid directory extent".

**Cause:** A sweep counts an extent of a clone base as wholly retained. If that extent was still open, later writes added to the count,
which passed 8 MiB. The loader refused such a directory. With the small extents of the tests the sum stayed below that bound.

**Fix:** `ExtentTable::modify`, through which every change and every loaded row passes, clamps the count. The loader no longer refuses it:
it is an estimate, and only zero or nonzero matters for safety. Damaged volumes and their stored snapshots therefore open. The other checks
of the loader bound indexes and ranges, which the writer does not compute by accumulation.

**Cost:** None.

**Test:** `tests/regression/test_cloned_volumes.py`, and `ExtentTableTest.ClampsRetainedBytes` for a directory that was stored with the
larger value.

**Default extents in the simulator.** Seeds from 10^12 use them. The first attempt gave 70% of these seeds disks of only 20
extents, and in 1 of 1,100 seeds four small volumes filled those with their open extents, so that a snapshot was refused
with `no_space`. Only the filler volume may fill a simulated cluster, so these disks now have the 33 extents that all
other seeds have at least.
