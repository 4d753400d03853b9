# N463: A domain with a snapshot's export could not start while etcd was down

**Found by:** An independent tester (a model), review of the fixes of N413 and N419.

**Symptom:** The start failed, although the export was attached.

**Cause:** The first fix of [N419](N419-readonly-plugged-volume.md) made the `prepare` hook run `volume list` for a read-only disk.

**Fix and cost:** Those of [N460](N460-readonly-stop-cancels-migration.md). A restore of such a domain still needs etcd.

**Test:** `regression/test_libvirt_incoming.py::test_domain_with_a_snapshot_starts_while_firn_commands_fail`.
