# N311: A restore revived an ended maintenance or drain

**Found by:** An independent tester (a model), operator part.

**Symptom:** A backup was taken during a maintenance and a drain. After both had ended, `metadata restore` marked the disks again.

**Cause:** The backup's marks were added without a look at the servers' copy of the disk records.

**Fix:** If that copy is later than the backup, only the marks that it still has are taken.
An independent tester (a model) showed the same after a rebuild, which removes the copy. The rebuild now records the copy's version.

**Cost:** None.

**Test:** `test_restore_revives_no_mark_that_ended_after_the_backup`.
