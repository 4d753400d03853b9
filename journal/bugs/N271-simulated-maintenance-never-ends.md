# N271: the simulated operator left a server in maintenance

**Found by** a developer (a model), with simulator seeds 2270003502, 2270010381 and 2270013264 of 75d5f41.

**Symptom.** `liveness: cannot back up and restore a volume`. The creation of the backup's volume was refused for six minutes.

**Cause.** The simulator was wrong. Both disks of one of three servers were wiped during its maintenance, and the new disks joined that
maintenance, as intended. So two failure domains were usable. The operator cleared those marks only after the backup had finished.

**Fix.** The operator also clears them every 30 s while requests of the fault phase are pending. No check or timeout has changed.

**Cost.** None.

**Test.** `simulate_joined_maintenance` in `ctest` runs the first seed.
