# N35: Writes before `DISC` were dropped

**Found by:** An independent tester (a model), frontends part.

**Symptom:** A client sent writes and `DISC`, and closed without reading the replies. Some writes never took effect.

**Cause:** The first reply that failed with `EPIPE` also ended receiving.

**Fix:** A Unix socket delivers what its peer has sent even after a send error, and the transmission ignores that error.

**Cost:** None known.

**Test:** `test_requests_before_disconnect_finish_although_their_replies_fail` in `tests/regression/test_nbd_closed_connections.py`.
