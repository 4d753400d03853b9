# N197: A write behind its own read holds back other connections (partly fixed)

**Found by.** An independent tester (a model), review of the fix of N187.

**Symptom.** With `agent.memory_limit=8M`, a client sent 32 reads of 1 MiB and a write into the last one, and took no reply. Another connection's write waited.

**Cause.** The read waits for the memory of the unread replies, the write for the read (N187), and all later writes for that write.

**Fix.** While reads wait for memory, a connection does not receive such a write, as at its other limits. So the write has no position in the volume's order yet.
Exports with one connection are unchanged.

**Not fixed.** A read that is delayed before the memory pool, by a rate limit or a migration, starts to wait for memory after the write was received.
Letting other connections pass then would break the order of one process's writes (K12), and so would holding back every write that overlaps a pending read.
Letting the read exceed the limit would break K40.

**Cost.** Requests behind that write are not received either, so a client that blocks in sending them, and reads no reply meanwhile, waits for itself.

**Test.** `test_unread_replies_do_not_hold_back_the_write_of_another_connection` in `tests/regression/test_request_order.py`. Its case with a rate limit is an expected failure.
