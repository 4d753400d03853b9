# N197: A write behind its own read holds back other connections

**Found by.** An independent tester (a model), review of the fix of N187.

**Symptom.** With `agent.memory_limit=8M`, a client sent 32 reads of 1 MiB and a write into the last one, and took no reply. Another connection's write waited.

**Cause.** The read waits for the memory of the unread replies, the write for the read (N187), and all later writes for that write.

**Fix.** When a write waits for a read that waits for memory, the read looks up the map at once. It keeps only the locations, and pins their extents, so the write can proceed; the bytes
are fetched when there is memory. If part of the range is only in the write buffer, the lookup waits until that is stored, because a copy would need the memory that is lacking.

**Cost.** Until the client takes its replies, those extents are not freed, and their list takes 16 bytes per fragment outside the limit.

**Rejected.** Letting other connections pass would break the order of one process's writes (K12). Letting the read exceed the limit would break K40.
Undoing N187 would bring back a wrong answer that needs only the overlap, whereas this wait also needs a second connection, a stopped client and a tight limit.

**Tried.** Commit ab3b42e did not receive such a write while reads waited for memory. An independent tester (a model) showed that the process's later write on another
connection then passed it, and alone survived a power loss. The brief's prefix promise wins, so the commit was reverted.

**Test.** `test_unread_replies_do_not_hold_back_the_write_of_another_connection[True]` in `tests/regression/test_request_order.py`, and
`test_read_that_waits_for_memory_keeps_its_content_while_a_trim_completes`.
