# N187: A read returned the overlapping write that was sent after it

**Found by.** An independent tester (a model), review of the fix of N182.

**Symptom.** Without a fault, behind 32 other reads, a read returned the next write in 99 of 100 tries. NBD permits that, but the manual did not.

**Cause.** A read counted as ordered once it had started on the volume. It can still wait there for memory, a time slice or a map page.

**Fix.** The endpoint holds overlapping writes of that connection back until the read has looked up the map, or a block status query has completed.
A second tester (a model) broke the first version, in which the reads of a client that took no replies held back the writes of other connections, and found the sibling in block status.
After a client has closed its side, its remaining writes still start before its remaining reads, so that they never wait for unread replies.

**Cost.** Such a write, and the writes behind it, wait for that lookup, but not for the read's data.

**Test.** `tests/regression/test_request_order.py`.
