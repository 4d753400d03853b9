# N184: Writes waited indefinitely for a flush that was saved

**Found by** an independent tester (a model), clients part.

**How it showed.** Without any fault, one process opened, flushed and closed volumes of several agent threads. Its first write to a further volume then waited with `other_volume` until it disconnected.

**Cause.** One thread listed the client's markers, and then took an attachment without clients for an ended one. If another thread had removed its `EarlyFlush` marker and its
last client in between, the outdated listing looked like a lost flush. The same race could delete the markers of a client that had just reconnected.

**Fix.** An attachment keeps a file in its index directory until it ends, so an empty index is final. The markers are listed again after an end has been seen.
A second listing alone would have left the race with a reconnection.

**Cost.** One empty file per attachment that has had a client. The race with a reconnection remains beside an agent of an earlier release on the same host.

**Test.** `tests/regression/test_lost_flush_order.py::test_saved_flushes_of_other_agent_threads_block_no_write`. It provokes the race for 5 s, so it can miss the bug.
