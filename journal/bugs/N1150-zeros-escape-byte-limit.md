# N1150: Blocks of zeros escaped the byte limit

**Found by:** An independent tester (a model).

**Symptom:** A host failure lost 407 to 530 MB of flushed writes that were mostly zeros. `volume status` omitted the same bytes.

**Cause:** The limit counted the payload of the log, which has no zero blocks. Write-zeroes and trims escaped it in the same way.

**Fix:** The limit and the status count the ranges that the unsaved operations change. A zeroing can be larger than the limit, so one that would bring the sum above half of
it is acknowledged when it is stored, and is not counted. The other half keeps writes from waiting behind `fstrim`. The write buffer already has the ranges, so the count survives a restart in the same format.

**Cost:** Beyond 128 MB of unsaved ranges, a trim, a zeroing or a write of only zeros takes a round trip to the disks. Such requests stay pipelined.

**Test:** `ZeroWriteTest.ZeroBlocksOfAWriteCountTowardsTheByteLimit` and `ZeroingsAndTrimsCountTowardsTheByteLimit`. The simulator's checker now counts zeros in every run.
