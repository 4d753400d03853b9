# N213: `resize --reconnect` dropped the writes before DISC

**Found by** a developer (a model), from a lead that came from reading the code.

**How it showed.** A rate-limited client sent requests and `DISC`. A resize with `--reconnect` cancelled those that still waited.

**Cause.** It cancelled every connection.

**Fix.** It shuts down the receiving side of the socket, which has the effect of a close by the client. Skipping the connections that are known to be closing
would not do, because `DISC` can still be in the socket behind the limit of requests.

**Cost.** None known.

**Test.** `tests/regression/test_nbd_closed_connections.py::test_requests_before_disconnect_finish_after_a_resize_with_reconnect`.
