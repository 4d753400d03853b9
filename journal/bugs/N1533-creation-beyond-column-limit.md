# N1533: Creations were placed beyond a disk's maximum of columns, and stayed `creating`

**Found by:** An independent tester (a model).

**Symptom:** With 8 disks of 64 MiB and 8 of 1 GiB, 19 of 40 concurrent creations timed out, while the large disks held 120 of 1,024 columns. Added disks did not help.

**Cause:** Placement omitted only a disk that had reported its maximum. It counted neither the several columns of the volume itself nor those of other creations. A refused replica was requested from the same disk forever.

**Fix:** `ColumnCounter` counts each disk's columns in the records, and in the placements whose records the controller's cache still lacks. A placement that exceeds a limit is repeated without that disk,
and a creation that fits nowhere fails without a record. A replica that a disk at its maximum refuses moves to a disk with room, which also completes the creations that an earlier release has left.
Widening had the same mistake, and now omits such disks too.

**Cost:** Two passes over a volume's members per change of its record. Near the limit, a placement runs several times, and a volume may be narrower. A disk of 0.2.0 reports no limit, so its refusal still blocks a creation until its server is upgraded.

**Test:** `ColumnLimitTest`: `ConcurrentCreationsBeyondTheLimitLeaveNoRecord`, `ConcurrentCreationsUseTheDisksThatHaveRoom`, `LastVolumeIsAsWideAsTheFreeColumnsAllow` and `RefusedCreationContinuesOnAddedDisks`.
