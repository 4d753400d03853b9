# N197: A write behind its own read holds back other connections (open)

**Found by.** An independent tester (a model), review of the fix of N187.

**Symptom.** With `agent.memory_limit=8M`, a client sent 32 reads of 1 MiB and a write into the last one, and took no reply. Another connection's write waited.

**Cause.** The read waits for the memory of the unread replies, the write for the read (N187), and all later writes for that write.

**Not fixed.** Letting other connections pass would break the order of one process's writes (K12). Letting the read exceed the limit would break K40.
Undoing N187 would bring back a wrong answer that needs only the overlap, whereas this wait also needs a second connection, a stopped client and a tight limit.

**Tried.** Commit ab3b42e did not receive such a write while reads waited for memory. An independent tester (a model) showed that the process's later write on another
connection then passed it, and alone survived a power loss. The brief's prefix promise wins, so the commit was reverted.

**Test.** `test_unread_replies_do_not_hold_back_the_write_of_another_connection[True]` in `tests/regression/test_request_order.py`, an expected failure.
