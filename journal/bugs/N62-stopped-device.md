# N62: An agent restart while the device was stopped hung the disk (partly fixed)

**Later:** [the holder](../kept-connections.md) keeps the connection, so what follows applies only to one that it has not kept. Enforced: `test_guest_continues_after_restarts_while_it_is_paused_and_running`.

**Found by:** An independent tester (a model), frontends part.

**Symptom:** After an agent restart while a vhost-user-blk guest was paused, booting or switching over, its disk hung at once or at the next
restart. The guest saw no later resize, and QEMU sometimes aborted.

**Cause:** At a disconnection, QEMU 7.2 removes its handlers of the socket, and reinstalls them in a cleanup that it skips for a stopped
device. It then reconnects only the socket, and sends nothing on it.

**Fix:** The agent logs a connection that stays silent for 2 s, and creates a file beside the socket. `firn-libvirt-resume` pauses and
resumes a running guest that has such a file, which starts the device.

**Still open:** QEMU without libvirt needs that by hand, and the missed resizes and the aborts remain. No option of the device or message of
the protocol restores the handlers. Only a second daemon that keeps the connection open across restarts would avoid the disconnection.
An independent tester (a model), clients part, found a sure trigger of the abort: QEMU no longer notices a disconnection, so a later migration that starts
while the agent is down ends in `vhost_set_log_base failed`.

The first version repeated that every second for a device without a driver, as an independent tester (a model) showed. The service now
acts once per connection.

**Cost:** A `virsh suspend` at that very moment is undone. Under libvirt, such a guest waits about 3 s longer at each agent restart.

**Test:** `test_service_starts_the_device_of_a_libvirt_guest_again` in `tests/regression/test_vhost_user_paused_guest.py`.
`test_guest_continues_after_a_restart_during_its_pause_and_a_later_one` is expected to fail.
