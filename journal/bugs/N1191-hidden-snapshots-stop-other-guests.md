# N1191: A mirror's hidden snapshots stopped other guests

**Found by:** An independent tester (a model).

**Symptom:** Beside a dead site, a mirrored volume was rewritten once. An unmirrored guest then waited for `cluster_full` for good, with the disks half full of live data.

**Cause:** Each mirror asked only its own attached volumes whether a write waits. A detached or demoting mirror, and the partial transfer of a standby, were never released.

**Fix:** One `SpaceMonitor` probes the disks of all mirrors, and queries every attached volume on those that are low on space. [The design](../mirrors-on-full-disks.md) says which mirrors then free their space.

**Cost:** The other guest waits 3 s first. While disks are over 80% full, each volume on them gets a status request every second, and at most 500 a second in all. Otherwise mirrored volumes no longer get one.

**Tests:** `OnlyTheMirrorThatPinsSpaceYieldsItToAnotherGuest` in `tests/simulation/scenarios/mirror_resource_test.cc`, and `test_hidden_snapshot_yields_its_space_to_an_unmirrored_volume` in `tests/regression/test_mirror_progress.py`.
