# N253: The first migration of an idle NBD guest failed after an agent restart (partly fixed)

**Later:** [the holder](../kept-connections.md) keeps the connection, so what follows applies only to one that it has not kept. That covers orderly restarts; a crash still closes NBD connections. Enforced: `test_nbd_guest_without_a_reconnect_delay_sees_no_orderly_restart`.

**Found by:** An independent tester (a model), clients part.

**Symptom:** Under libvirt 9.0, `virsh migrate --live` failed if the guest had sent no request since the restart. The guest continued, and a repetition succeeded.

**Cause:** QEMU reconnects only for a request, and without `reconnect-delay` that request fails. Here it was the flush at the end of the migration.

**Fix:** Once a second, the service makes QEMU read one sector from each NBD disk whose socket listens without a connection.

**Cost:** libvirt marks the domain as tainted by a monitor command, and its statistics count the failed reads. A migration that ends within
about a second of the agent's return can still fail in the same way.

**Test:** `test_idle_guest_migrates_after_an_agent_restart` in `tests/regression/test_libvirt_service.py`.

The holder now keeps the connection across an orderly restart. `test_idle_guest_migrates_before_the_service_has_reconnected_it` withholds the service's read, and enforces that case.

**Open:** Its case with a crash is expected to fail, because the holder keeps no NBD connection then. Faster polling would only shorten the interval.
