# N32: A guest that was saved across an agent restart could not be restored (partly fixed)

**Later:** [the holder](../kept-connections.md) keeps the connection, so what follows applies only to one that it has not kept. Enforced: `test_guest_that_is_saved_across_an_outage_is_restored`.

**Found by:** An independent tester (a model), frontends part.

**Symptom:** The agent died, the guest was paused with an open request, the agent returned, and the guest was saved. QEMU rejected the saved
state.

**Cause:** When QEMU 7.2 reconnects, it starts the device even though the guest is paused, and it does not stop the device for the save. It
stores the used index of the disconnection, which a completion has since passed.

**Fix:** After a reconnection the agent watches the rings. If it has completed requests and the driver has changed nothing for half a
second, it closes the connection, and QEMU reads the index again.

**Still open:** a save that has begun before that. Closing would then discard the dirty log ([N3](N3-lost-dirty-log.md)). Not completing
would hang every running guest whose agent restarts during a migration: no message tells a paused guest from one that waits for its disk,
and a driver answers an interrupt without a completion with no visible change.

**Cost:** A running driver without the event index that submits nothing more loses its connection once, for a second.

**Test:** `test_guest_that_is_saved_across_an_agent_restart_is_restored` in `tests/regression/test_vhost_user_paused_guest.py`. Its second
case is expected to fail.
