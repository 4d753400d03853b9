# N251: A hot-plugged volume stayed on the source of a migration

**Found by:** An independent tester (a model), clients part.

**Symptom:** The source's agent was down when the migration ended. An idle hot-plugged volume kept its source, so the guest could not migrate again,
and its reads depended on the old host.

**Cause:** The `release` hook tried the handover once. The service repeated only the detaches of volumes with an owner file.

**Fix:** After any failure, also of the lookup of a volume's name, the hook leaves a link to each such socket. The service and the next incoming
migration repeat the handover, unless a domain on this host uses the socket again.

**Cost:** None.

**Test:** `test_hot_plugged_volume_moves_when_the_source_agent_returns` in `tests/regression/test_libvirt_service.py`.
