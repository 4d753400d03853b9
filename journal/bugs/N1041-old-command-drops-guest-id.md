# N1041: A command of the previous release dropped an attachment's guest id

**Found by:** An independent tester (a model).

**Symptom:** After `volume set` of commit 77667fd, the attachment had no `--guest`. The order across that guest's processes would end at the next agent restart or migration.

**Cause:** That release keeps the unknown fields of a record only at its top level.

**Fix:** The top-level field `guest_ids` repeats the ids by attachment id. A step in the upgrade would not do, because nothing lists the copies of the command.

**Test:** `RecordsTest.GuestIdSurvivesARewriteByAnEarlierRelease`.
