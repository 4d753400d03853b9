# N1195: A mirror fenced the salvage of its volume

**Found by:** An independent tester (a model).

**Symptom:** Each salvage of a damaged, mirrored volume failed with "has a newer writer", and `mirror disable` never finished.

**Cause:** The mirror repeated its snapshot requests every second, and each claimed a generation. Disabling waited for deletions that a damaged volume cannot store.

**Fix:** No request for a mirror's snapshot claims a generation during a salvage. Disabling records the deletions that fail, and the controller completes them later. That also ends a mirror whose volume is attached to a dead agent.

**Cost:** A mirror takes no snapshot during a salvage. If the salvage's agent dies, that lasts for an hour, or until the next attach.

**Tests:** `SalvageIsNotFencedByTheMirror`, `MirrorOutlastsTheSalvageOfADeadAgent` and `MirrorIsDisabledWhileItsAgentIsDead` in `tests/simulation/scenarios/mirror_test.cc`, and `test_mirror_of_a_volume_with_a_damaged_log_is_disabled` in `tests/regression/test_mirror_progress.py`.
