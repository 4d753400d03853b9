# N1111: A column waited for space, and nothing said so

**Found by:** An independent tester (a model).

**Symptom:** A column had two copies for 28 s, and `firn status` did not report `column_waits_for_space`.

**Cause:** The command computed by itself whether a copy fits. The controller also avoids a disk for 30 s after that disk has refused a copy for lack of space, which the command cannot know.
In the simulator, a file system that is full for a second gives the same 28 s. Forty combinations of lasting shortages showed no difference between the two.

**Fix:** The controller lists the volumes whose plans lack a target for space. The command's own computation remains for a cluster without a controller.

**Cost:** One more field in the controller's progress.

**Test:** `BlockedOperationTest.ColumnWhoseTargetHasRefusedForLackOfSpaceIsReported`.
