# N346: A flatten failed on full disks instead of waiting

**Found by:** The developers (models), as the cost of the fix of N320.

**Symptom:** On full disks, the flatten of the 16th unused clone failed with `no_space`.

**Cause:** Only a checkpoint could store the request, and the first one of a clone takes a slot that trims and recoveries need.

**Fix:** The controller then sets `has_deferred_flatten` in the record, and replies as for any flatten that waits for space.
The reclaimer repeats the request until the writer stores it. The field is omitted while it is false, and in labels.

**Cost:** The flatten starts up to 30 s after space is free, and not under a controller of an earlier release.
A record that is rebuilt from labels lacks the request, so the clone keeps its parent until the command is repeated.

**Test:** `FullClusterAttachTest.FlattensOfUnusedClonesWaitForSpace`.
