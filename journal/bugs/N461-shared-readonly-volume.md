# N461: Two domains could not share a volume with `<readonly/>`

**Found by:** An independent tester (a model), review of the fixes of N413 and N419.

**Symptom:** The start or restore of the second domain was refused, because the first one used the volume.

**Cause:** The first fix of [N419](N419-readonly-plugged-volume.md) made the `prepare` hook require exclusive use of a read-only disk's socket.

**Fix and cost:** Those of [N460](N460-readonly-stop-cancels-migration.md).

**Test:** `regression/test_libvirt_incoming.py::test_domains_start_and_are_restored_with_a_shared_readonly_volume`.
