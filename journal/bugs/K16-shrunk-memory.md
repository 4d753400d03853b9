# K16: Zeros from a shrunk memory file replaced saved data

**Found by:** Already recorded by the developers (models).

**Symptom:** The memory file of a vhost-user-blk guest was truncated while writes waited. One of them stored zeros.

**Cause:** After SIGBUS the copy continues on private zeros, and the write buffer committed it. A truncation within a page raises no signal
at all.

**Fix:** The write buffer asks the connection after the copy and before the commit mark, and erases the records if the memory has faulted or
its file has shrunk. Later trims and flushes of that connection fail in the same way, so the history stays a prefix.

**Cost:** One `fstat` per region and write, unless the file is sealed against shrinking, as QEMU's memfd is.

**Test:** `test_write_from_shrunk_memory_and_later_requests_have_no_effect` in `tests/regression/test_vhost_user_memory.py`, and
`WriteBufferTest.RecoversExactlyTheUndurableOperations`.
