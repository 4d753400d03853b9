# K45: A client could not reconnect while its old writes waited

**Found by:** Already recorded by the developers (models).

**Symptom:** After a refused second connection and the close of the first, every new connection was refused.

**Cause:** The refused connection had used up the 16 MiB that the server read ahead to find the end of the stream.

**Fix:** The read-ahead is gone. See [N36](N36-waiting-writes.md).

**Cost:** None known.

**Test:** `test_waiting_writes_end_with_a_connection_that_is_at_its_limit` in `tests/regression/test_nbd_closed_connections.py`.
