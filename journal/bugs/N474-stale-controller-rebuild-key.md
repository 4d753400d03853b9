# N474: A new leader repeated a rebuild that the operator had completed

**Found by:** An independent tester (a model), review of the fixes of N427 and N428.

**Symptom:** The operator stopped the controller during its rebuild, and completed a restore. The controller next started with two servers down. `metadata_incomplete` returned, and creations were refused.

**Cause:** A regression of N427. Only a controller's own complete rebuild deleted `rebuild/controller`.

**Fix:** A new leader continues only if the store is still incomplete, and otherwise deletes the key.

**Cost:** None.

**Test:** `InterruptedRebuildTest.NextLeaderDoesNotRepeatARebuildThatTheOperatorHasCompleted`.
