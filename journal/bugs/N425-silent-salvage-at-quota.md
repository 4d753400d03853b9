# N425: A salvage waited silently at a quota, and a step of the rebuild was missing

**Found by:** Two leads of an independent tester (a model), operator part, which a developer (a model) reproduced.

**Symptom:** A salvage in a project at its quota printed nothing for 30 s. After the loss of etcd and two of five servers, the rebuild of a volume with a clone stayed incomplete until a controller ran, which the manual started only afterwards.

**Cause:** The copy belongs to the source's project, so its writes wait for room like any others. The rebuild reads a parent's catalog, which needs a quorum that only the controller's removal of lost members restores.

**Fix:** The command asks the agent every 2 s why the copy's writes wait, and prints a notice with the remedy. It continues once there is room. Step 5 of the manual says when to start the controllers, as the rebuild's own message does.

**Cost:** One status request per 2 s during a salvage in a project.

**Test:** `regression/test_quota_room.py::test_salvage_reports_that_it_waits_for_the_quota`. The manual's step was run once by hand.
