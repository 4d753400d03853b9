# N312: A rebuild ended a migration without reporting it

**Found by:** An independent tester (a model), operator part.

**Symptom:** A guest had moved and had only read on its destination. After a rebuild its disk was gone, and `lost_attachments` was empty.

**Cause:** A rebuild ends every incoming attachment, because only the writer of the last root may resume. The report named only lost owners.

**Fix:** The report lists the volume in `ended_migrations`, and the procedure says what to do. It is a separate key because the source's attachment resumes,
and a guest that is still there must not be restarted.

**Cost:** The guest that had moved must still be restarted. No data is lost.

**Test:** `test_rebuild_reports_the_migration_that_it_ends`.
