# N384: Closing every connection after a migration's source failed does not end the wait

**Found by:** An independent tester (a model), review of the fixes of N364 to N367.

**Symptom:** A process had `data` and the destination of `log` open, and flushed. The source's host failed, the migration was cancelled, and the process closed both volumes.
After the reboot and a new attach of `log`, it opened `data`. Its write still waited after 25 s.

**Cause:** A regression of N366's fix. At the close, the incoming attachment has not ended in the client directory, so `remove_ended_markers` keeps its `early_flush` marker. The next connection turns that into `blocked`.

**Fix:** None. Removing the marker of a client without connections was rejected. At the close, the destination cannot tell a failed source from a stalled one, and a client that reopens `data` must wait for a stalled one.
Nor can it tell later whether the close preceded the failure, in which case the next connection must wait too. The removal would also erase the evidence that a retained client needs (N364).
The fix of N366 completes that of N220. Both stay, because the older bug broke the order of writes, whereas this one loses nothing.

**Cost:** None.

**Test:** `test_disconnection_after_the_failure_of_the_source_ends_the_wait`, an expected failure.

## Final fix

The [redesign](../guest-order.md) replaced the markers and their tests. A sealed source has no unsaved flush, so its failure blocks no write.

**Test:** `test_disconnection_after_the_failure_of_the_source_ends_the_wait` and `GuestOrderTest.FailureOfASealedSourceBlocksNoWrite`.
