# N78: Waiting requests or idle connections shut out other API clients

**Found by.** An independent tester (a model), api part.

**Symptom.** 140 requests of one token, or 512 connections without TLS, made the API close every new connection.

**Cause.** Waiting requests and idle connections held their places under fixed limits per address and in total.

**Fix.** A token has at most 48 waiting requests; further ones get 429 at once. At 512 connections, a new one ends the
one that has been idle longest, first among those that never presented a valid token. The limit per address is gone.

**Cost.** A client may find an idle connection closed.

**Test.** `tests/regression/test_tenant_limits.py`, the two tests on shutting out
