# N414: The first start after an offline migration of a running domain failed

**Found by:** An independent tester (a model), clients part.

**Symptom:** A running domain was migrated with `--offline`, stopped, and started on the destination within 60 s. QEMU could not connect to the volume's link. A second start worked.

**Cause:** As in [N413](N413-start-after-offline-migration.md), the `prepare` hook took the start for the migration and attached nothing. The source's stop had cancelled the incoming attachment.

**Fix and cost:** Those of N413.

**Test:** `regression/test_libvirt_incoming.py::test_domain_starts_after_an_offline_migration_and_a_stop_on_its_source`.
