# N452: A resuming volume with a lost column could not be detached

**Found by:** An independent tester (a model), review of the fixes of N415 and N416.

**Symptom:** The three disks of a column are declared lost, and the agent of the attached volume restarts. `volume detach --force` fails, and `salvage` and `delete` ask for a detach. Commit 661d297 does the same.

**Cause:** `AttachmentManager::detach` first completes the resume, whose recovery waits for the lost column.

**Fix:** `volume detach --discard-writes` ends the attachment as lost if the detach fails and a column is lost. `--force` alone still saves every acknowledged write or fails:
scripts rely on that, and a column without members can return with a missing server.

**Test:** `test_resuming_volume_with_a_lost_column_can_be_detached`.
