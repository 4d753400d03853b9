# N222: A write waited for a saved flush of a lost attachment

**Found by** an independent tester (a model), core part.

**How it showed.** A process flushed one volume, and `volume sync` succeeded. Within a second the agent died and its write buffer was deleted. The process's first write to another volume waited until it disconnected.

**Cause.** The `EarlyFlush` marker stays for 1 s after the last flush, so that a flush costs no system call. The marker of an ended attachment counts as a loss.

**Fix.** A `sync` or `wait` that finds every flush saved removes the marker before it replies.

**Still open.** Without such a command, the second remains. It needs a client that outlives the write buffer, which a host failure does not leave. The recovered epoch cannot
clear the marker, because only the lost buffer had the last acknowledged epoch. Removing the marker at each poll would leave 100 ms, and add file operations to most flushes of a light load.

**Cost.** The first flush after such a command creates the marker again.

**Test.** `tests/regression/test_lost_flush_order.py::test_saved_flush_of_a_lost_attachment_blocks_no_write`. The case without `sync` is expected to fail.

## Final fix

The [redesign](../guest-order.md) replaced the markers and their tests. A slot has the flushed and the durable epoch, so a saved flush blocks nothing.

**Test:** `test_saved_flush_of_a_lost_attachment_blocks_no_write` and `GuestOrderTest.FlushThatTheRecoveryFindsIsNotLost`.
