# N1360: A primary with a long interval did not report a deleted standby

**Found by:** An independent tester (a model).

**Symptom:** With an interval of 24 h, the primary reported a healthy mirror after its standby was disabled and deleted.

**Cause:** Only a round asked the standby, and `mirror disable` starts none.

**Fix:** Between rounds, the primary queries the standby every 30 s, and starts a round if the recorded snapshot is missing or the query is refused. A message from `mirror disable` would be lost while the link is down.

**Cost:** One query every 30 s for each mirror with a longer interval. It reads the standby's catalogs if no writer is open there. The report can be 30 s late.

**Tests:** `PrimaryWithLongIntervalReportsADisabledStandby` in `tests/simulation/scenarios/mirror_test.cc`.
