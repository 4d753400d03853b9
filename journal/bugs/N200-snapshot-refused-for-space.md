# N200: A snapshot was refused although space had been freed

**Found by:** A developer (a model), in the simulator, following an earlier report of an intermittent `no_space`. That report has no script, so it may have another cause.

**Symptom:** `snapshot create` failed with `no_space` right after a trim of another volume had been saved on a full cluster.

**Cause:** The writer decided from the grants of its latest replies. It neither refreshed them nor asked other volumes to free their garbage, as a write does.

**Fix:** On full disks, the request asks for space and waits up to 2 s, before it takes the catalog's mutex.

**Cost:** A refusal takes 2 s longer.

**Test:** `FullClusterTrimTest.SnapshotOfAnotherVolumeSucceedsAtOnce`.
