# N358: Resizes used up the reserve

**Found by:** An independent tester (a model), core part.

**Symptom:** On full disks, each resize of an unused clone kept a slot. After 21 of them, another volume did not resume after an agent restart.

**Cause:** A resize wrote a whole checkpoint, although only the root has the size.

**Fix:** On full disks it commits the previous root with the new size.

**Cost:** None.

**Test:** `FullClusterCheckpointTest.ResizeTakesNoSpaceAndSurvivesAPowerLoss`.
