# N427: A new leader does not continue an incomplete rebuild (open)

**Found by:** A developer (a model), with simulator seed 4100016410 of 3bc7c36.

**Symptom:** Health stayed at `metadata_incomplete`, although every volume had a current record and every disk responded or was declared lost. No data is at risk.

**Cause:** `RecordRestorer` starts a rebuild for an outdated record or a detected restoration, and only its own loop remembers that the rebuild is incomplete. In the seed, the operator's rebuild completed. The controller's next attempt found silent disks on two servers and marked the store as incomplete again. The controller then lost power. After its restart it found no outdated record, and started no rebuild.

**Fix:** None. Starting a rebuild whenever `rebuild/state` is `incomplete` was considered and not implemented. `firn metadata restore` sets the same mark, and a controller's rebuild lacks the backup, so it could complete without the volumes that only the backup names. A fix needs a separate mark for a controller's rebuild. The health message names the remedy, `firn metadata rebuild`. The simulator's operator does not repeat a rebuild that has completed, so such a seed still fails.

**Test:** `InterruptedRebuildTest.RestartedControllerCompletesTheRebuild`, an expected failure that also tests the remedy. `RunningControllerCompletesTheRebuild` passes without the restart.
