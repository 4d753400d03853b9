# N451: `firn scrub` exited with 0 for a column without members

**Found by:** An independent tester (a model), review of the fixes of N415 and N416.

**Symptom:** After a rebuild had recorded a volume with a lost column, `firn scrub` reported 18 of 18 replicas and no failure.

**Cause:** The scrub counted only active members, and that column has none.

**Fix:** A column without an active member counts as three unverified replicas, and is named in `failures`. A scrub with `--disk` covers only the replicas of those disks, as before.

**Cost:** None.

**Test:** `test_scrub_fails_for_a_column_without_members`.
