# N1372: An agent crash soon after a resize freezes a mapped device for 60 s (open)

**Found by:** An independent tester (a model).

**Symptom:** On Linux 6.12, requests took 60.5 s although the agent was back after 3.4 s, and `volume map` of another volume took 49 s. A second crash during the stall failed 99 requests with EIO.

**Cause:** Since the fix of N1199, `KernelNbd::reconnect()` sets a request timeout of 60 s while a growth is pending. `advance_resize()` still assumes that no request is left 6 s after the next connection,
and its `resize()` then waits for the queue's freeze with the lock of generic netlink.

**Fix:** Not attempted. The proposal is to raise the timeout only directly before `resize()`, or to wait for the previous connection's timeout.

**Test:** None yet. The case needs a guest kernel and about 3 minutes.
