# N452: A resuming volume with a lost column cannot be detached (open)

**Found by:** An independent tester (a model), review of the fixes of N415 and N416.

**Symptom:** The three disks of a column are declared lost, and the agent of the attached volume restarts. `volume detach --force` fails, and `salvage` and `delete` ask for a detach. Commit 661d297 does the same.

**Cause:** `AttachmentManager::detach` first completes the resume, whose recovery waits for the lost column.

**Fix:** None was implemented. `detach --force` would have to end the attachment as lost. It now saves every acknowledged write or fails, and scripts call it on that assumption.
A column without members can also return with a missing server, and the resume then saves the write buffer. A fix needs an explicit option that gives up those writes.

**Workaround:** `firn volume attach NAME --force` on another agent fails, but leaves the attachment lost. The salvage and the deletion then work.

**Test:** `test_resuming_volume_with_a_lost_column_can_be_detached`, an expected failure that also tests the workaround.
