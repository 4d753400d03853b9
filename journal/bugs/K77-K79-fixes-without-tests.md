# K77, K79: Six fixes had no test

**Found by:** An independent reviewer (a model), by reading the history.

**Symptom and cause:** Only random seeds or load had shown these bugs, so no named test would have noticed their return.

**Fix:** Each has a unit test, which failed with its fix removed. The product is unchanged.

| Fix | Test |
|---|---|
| 62f64ba | `FaultRuntimeTest.DetachedStreamOutlivesItsNetwork`. It covers the send, not the destructor |
| 7d6016f | `WorkSchedulerTest.DestroyedQueueCausesNoContentionAtAnyAddress` |
| f5cd2a7 | `DrainMeterTest.KeepsItsRateBrieflyAfterTheLogHasEmptied` |
| [Finding](../protocol-review.md) 10 | `MoveTest.SourceKeepsItsCopyUntilTwoMembersHaveTheNewVersion` |
| Finding 13 | `VolumeManagerTest.PlacesNoVolumeOnAPlaceholderWhoseDiskResponds`. Without the fix, the volume has `extent_blocks` 0, as was inferred |
| Finding 14 | `VolumeManagerTest.ReplacesAMemberWithoutADiskRecordDuringCreation` |
