# N1212: An agent's stop cancelled the requests before a `DISC`

**Found by:** an independent tester (a model).

**How it showed:** A client had sent 30 writes and `DISC`, and the writes waited for a rate limit. After SIGTERM, three were stored.

**Cause:** The stop waited only for the connections that the next process continues.

**Fix:** It first waits for the requests of disconnected clients, also without a holder. The other clients are served meanwhile, so that one tenant's rate limit pauses no other.

**Cost:** A stop can take 5 s longer. Requests that wait for longer than that are still cancelled, unacknowledged.

**Test:** `test_stop_of_the_agent_finishes_the_requests_before_a_disconnect`.
