# N460: The stop of a read-only user took the disk from a migrated writer

**Found by:** An independent tester (a model), review of the fixes of N413 and N419.

**Symptom:** Two domains had hot-plugged one attachment, one with `<readonly/>`. The writer migrated, and the reader stopped before the writer's next write. That write did not reach the volume.

**Cause:** The first fix of [N419](N419-readonly-plugged-volume.md) made all hooks treat a read-only disk as the domain's own volume. The reader delayed the handover, and its stop cancelled the writer's incoming attachment.

**Fix:** Only the `restore` hook resolves the socket of a read-only NBD disk.

**Cost:** The migration of N419 failed again. It has since been fixed for attachments that cannot be shared.

**Test:** `regression/test_libvirt_incoming.py::test_stop_of_a_readonly_user_leaves_the_volume_with_its_migrated_writer`.
