# N109: a migration into a process that already wrote to a volume lost the order of two volumes

**Found by** an independent tester (a model), clients part.

**How it showed.** The destination's process served another guest. The migrating guest flushed `log` on the source, switched over, and wrote
to `data`. That write was saved at once, and `log` recovered without its record.

**Cause.** The other guest's volume made the destination wait for the source's flushes, and drop its `EarlyFlush` marker, long before the
switchover. The source went on acknowledging flushes early.

**Fix.** That request now also makes the source's later flushes wait, until the volume has no incoming attachment. A source that resumes during a
migration does so too, because it cannot know whether it was asked. A source of an earlier release is not covered.

**Cost.** In those two cases, flushes in `fast` mode wait for the disks for the rest of the migration.

**Test.** `tests/regression/test_migration_flush.py::test_source_flushes_wait_if_the_destination_process_writes_to_another_volume`.
