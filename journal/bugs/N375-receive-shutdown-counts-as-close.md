# N375: Ending the receiving direction counts as an early close (open)

**Found by:** An independent tester (a model), review of the fix of N336.

**Symptom:** A connection called `shutdown(SHUT_RD)`. Another wrote and closed, and the first then did the same. The earlier write took effect last.

**Cause:** Linux wakes the peer without an event mask at any `shutdown`, so epoll queues the socket then. It keeps that position unless the agent polls before the close.

**Fix:** None. The kernel shows no other trace of the order. The fix of N336 stays, because its trigger is what libnbd does and replaced a confirmed write. No known client has this trigger, and none could receive a confirmation.

**Cost:** None.

**Test:** The last case of `test_closes_keep_their_order_while_the_agent_is_paused`, an expected failure.
