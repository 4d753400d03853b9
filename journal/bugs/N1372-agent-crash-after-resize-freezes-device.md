# N1372: An agent crash soon after a resize freezes a mapped device for 60 s

**Found by:** An independent tester (a model).

**Symptom:** On Linux 6.12, requests took 60.5 s although the agent was back after 3.4 s, and `volume map` of another volume took 49 s. A second crash during the stall failed 99 requests with EIO.

**Cause:** Since the fix of N1199, `KernelNbd::reconnect()` sets a request timeout of 60 s while a growth is pending. `advance_resize()` still assumes that no request is left 6 s after the next connection,
and its `resize()` then waits for the queue's freeze with the lock of generic netlink.

**Fix:** Only `resize()` raises the timeout, for the duration of its call. Waiting for the previous connection's timeout instead would have freed the lock, but kept the stall of 60 s.

**Cost:** The requests that are in flight at that call have 5 s instead of 60 s, and fail if they take longer. The call follows 6 s in which no request did, so a device that waits for space no longer reaches it.
A crash within the call still fails its pending requests, as [N1199](N1199-resize-deadlocks-mapped-device.md) describes.

**Test:** `crash_agent_before_growth` in `tests/integration/guest_mapping_faults.sh`.
