# N522: Discards starved commits after a deletion or a restart

**Found by:** An independent tester (a model).

**Symptom:** On disks that execute nothing else during a TRIM of 20 ms, deleting one volume slowed the commits of another tenfold. So did a restart of the servers.

**Cause:** A server sent one discard per free slot, 128 in a row, outside its fair queue. Opening a disk repeated them.

**Fix:** Discards are merged, queued, paced and journaled; see [Extents in chunks](../chunks.md).

**Test:** `AllocationTest.MergesDiscardsAndDoesNotRepeatThemAfterARestart`, `DiscardsLeaveTheDeviceIdleMostOfTheTime`.
