# N336: A write of a closed connection overwrote a later, confirmed one

**Found by:** An independent tester (a model), clients part.

**Symptom:** With two connections, one sent a write and `DISC`, and closed. The other then sent a FUA write to the same block and `DISC`, and ended its sending direction.
That write was confirmed, and in 164 of 200 rounds replaced by the first.

**Cause:** The fix of [K5](K5-closed-connection.md) polled each socket, and numbered the closes that it found together in the order of connecting.

**Fix:** Each Unix listener adds its sockets to one epoll instance, which waits only for their closes. Linux appends a socket to the ready list within the peer's `close` or
`shutdown`, so that list has the true order even if the agent is stopped. Ranking a full close before a half close was rejected: it reverses a half-closed connection and its replacement.

**Cost:** One more descriptor per attachment. A write polls once for each other connection, as before.

**Test:** `test_closes_keep_their_order_while_the_agent_is_paused` in `tests/regression/test_nbd_closed_connections.py`.
