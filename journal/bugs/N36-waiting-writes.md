# N36: Waiting writes outlived their connection

**Found by:** An independent tester (a model), frontends part.

**Symptom:** A client closed while its connection was at a limit. It still counted as connected, `volume detach` was refused, and its writes
took effect much later.

**Cause:** At a limit the server stopped receiving, so it never reached the end of the stream.

**Fix:** A connection that waits at a limit polls its socket for a close every 20 ms. It then receives the rest, which the socket's buffer
bounds, without starting anything. The requests run if `DISC` ends them, and are otherwise dropped with the waiting ones.

**Cost:** A write can still be admitted within those 20 ms.

**Test:** `test_waiting_writes_end_with_a_connection_that_is_at_its_limit` in `tests/regression/test_nbd_closed_connections.py`.
