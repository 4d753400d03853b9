# N255: The service tried to reconnect the disks of a starting domain

**Found by:** An independent tester (a model), clients part, as a lead. A developer (a model) reproduced it.

**Symptom:** If QEMU took more than 2 s to connect, the service sent it monitor commands to open a second connection.

**Cause:** It took every socket without a connection for a disconnected disk. libvirt holds such a command until the start ends, for up to 30 s,
during which the service reconnects no other domain.

**Fix:** The service reconnects and resumes no domain during its start, restore or incoming migration.

**Cost:** None.

**Test:** `test_service_sends_no_monitor_command_to_a_starting_domain` in `tests/regression/test_libvirt_service.py`.
