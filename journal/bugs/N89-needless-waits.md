# N89: flushes and reads waited for requests that they do not depend on

**Found by** an independent tester (a model), frontends part.

**How it showed.** A flush waited behind throttled reads, and a read behind a write that waited for another volume. After an agent restart,
flushes stayed slow although the process had closed its other volume.

**Cause.** The endpoint had one queue for all requests. The `Writer` marker of a client that might reconnect stayed until it did.

**Fix.** The rate limits have one queue, and writes, zeroings and flushes another; a write enters both. That marker is removed 20 s after the
resume. This is safe, because a client that reconnects adds it again and waits for the other volume's flushes before it writes.

**Cost.** None.

**Tests.** `test_flush_passes_throttled_reads` and `test_read_passes_a_write_that_waits_for_another_volume` in `tests/regression`, and
`CrossVolumeTest.FlushesAreEarlyAgainIfOtherVolumeDoesNotReconnect`.
