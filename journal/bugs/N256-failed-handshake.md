# N256: QEMU crashed after a failed vhost-user handshake (partly fixed)

**Later:** [the holder](../kept-connections.md) keeps the connection, so what follows applies only to one that it has not kept. Enforced: `test_guest_survives_the_end_of_an_agent_that_has_answered_nothing`.

**Found by:** A full CI run, in the test of [N250](N250-paused-guest-lost-in-migration.md). A developer (a model) then saw it in 1 of 6 runs.

**Symptom:** After two agent restarts within seconds, QEMU crashed when the test or `firn-libvirt-resume` resumed its guest.

**Cause:** If the first request on a reopened connection fails, QEMU 7.2 logs `vhost_backend_init failed`, and dereferences a null pointer at the next
start of the device. The service provoked that. It sampled a socket twice, 2 s apart, missed the connection in between, and took the disk for a hot-plugged
one without `<reconnect>`. Its temporary connection then took the device's only slot, and the agent delayed and refused QEMU's own.

**Fix:** The service samples every 50 ms, and reconnects only a socket that was listening and unconnected each time.

**Still open:** An agent that ends during that request has the same effect, and so can the service if QEMU stalls for over 1 s. No change in the agent was
tried: it cannot answer after its end. The test of N250 kills an agent shortly after a reconnection, and can still meet this window.

**Cost:** 40 reads of `/proc/net/unix` in 2 s instead of 2, while a socket is unconnected.

**Test:** `test_service_reconnects_only_a_disk_that_stays_unconnected` in `tests/regression/test_libvirt_reconnection.py`, with a simulated clock.
`test_guest_survives_a_disconnection_during_the_handshake` in `tests/regression/test_vhost_user_paused_guest.py` is expected to fail.
