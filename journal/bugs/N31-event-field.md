# N31: The agent overwrote firmware memory behind the used ring

**Found by:** An independent tester (a model), frontends part.

**Symptom:** SeaBIOS did not boot with a queue of 256 or more entries.

**Cause:** The agent kept its position in `avail_event`, which SeaBIOS does not allocate, because it negotiates no event index.

**Fix:** For a driver without the event index, the agent leaves that field alone until the driver has two open requests. One pending request
needs no position. A bit in the ring's `flags` records the mode.

**Cost:** A guest that still has an open request in that mode cannot move to an agent of an earlier release.

**Test:** `VirtqueueTest.DriverWithoutEventIndexKeepsTheEventFieldUntilItHasTwoOpenRequests`, and
`tests/regression/test_vhost_user_memory.py`.
