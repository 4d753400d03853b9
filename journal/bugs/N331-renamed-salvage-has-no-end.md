# N331: After a rename during a salvage, space was freed late

**Found by:** An independent tester (a model), review of the fix of N201.

**Symptom:** The salvage succeeded, but a pending deletion had freed nothing 70 s later.

**Cause:** The salvage recorded its heartbeats and its end under the old name and generation, so the controller waited for `transfer_timeout`.

**Fix:** The salvage finds the record by id. `salvage_rename_count` counts the generations that renames have added, so a fenced salvage cannot end a later one.
The field is omitted while it is 0, and in labels.

**Cost:** After a rename, each heartbeat lists the volumes. A rename by an earlier release still leaves the wait.

**Test:** `LateReclaimTest.RunsAfterTheLatestSalvageOfARenamedVolume`.
