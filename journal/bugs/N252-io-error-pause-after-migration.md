# N252: A guest that an I/O error had paused stayed paused after a migration

**Found by:** An independent tester (a model), clients part.

**Symptom:** The migration succeeded, and the domain stayed `paused (user)` on the destination, although its agent was back.

**Cause:** The service leaves the source of a migration alone, and libvirt does not pass on the reason for a pause.

**Fix:** QEMU's own run state moves with the guest. The service asks for it once, for a paused domain with an NBD disk that it has not seen running.

**Cost:** libvirt marks such a domain as tainted by a monitor command.

**Test:** `test_guest_with_an_io_error_is_resumed_after_its_migration` in `tests/regression/test_libvirt_service.py`.
