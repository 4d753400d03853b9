# N1199: The resize of a busy mapped volume deadlocked Linux 6.12

**Found by:** An independent tester (a model).

**Symptom:** After `volume resize --reconnect`, the device and every later `volume map` hung until a reboot. Linux 6.1 was not affected.

**Cause:** One netlink message had the size and the socket. The kernel applies the size first, and for that waits for all requests, which waited for the socket.

**Fix:** The socket goes first. The size follows once the device is idle, or completes requests and has none left of the old connection. During that call the timeouts are finite. [The lifetime of a mapped device](../mapped-device-lifetime.md) has the details.

**Cost:** A busy device grows 6 s later. If the agent crashes during the call, which lasts as long as the pending requests, those fail after about 65 s instead of waiting: the kernel accepts no socket then.

**Test:** `resize_busy_device` in `tests/integration/guest_mapping_faults.sh`.
