# N462: A directory named `*.xml` failed every incoming live migration

**Found by:** An independent tester (a model), review of the fixes of N413 and N419.

**Symptom:** With such a directory in `/etc/libvirt/qemu`, the destination refused with `Is a directory`. The guest stayed on its source.

**Cause:** The fix of [N413](N413-start-after-offline-migration.md) read every entry with that suffix.

**Fix:** The hook reads only regular files.

**Cost:** None.

**Test:** `regression/test_libvirt_incoming.py::test_migration_ignores_a_directory_among_the_definitions`.
