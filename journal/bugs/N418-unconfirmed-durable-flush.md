# N418: An unconfirmed flush of a `durable` volume blocked the guest's other volume

**Found by:** An independent tester (a model), core part.

**Symptom:** A process had two `durable` volumes open, and had written only the first. That one's agent was cut off with a flush pending, and the volume was taken with `--force`.
The first write to the second volume waited with `other_volume` until the client reconnected, and its migration was cancelled.

**Cause:** Every flush added an `early_flush` marker, whatever the flush mode. The marker of an attachment that has ended counts as a lost flush.

**Fix:** A flush in `durable` mode adds no marker. It also starts the release of one that is left from `fast` mode or from a migration, which flushes would otherwise keep indefinitely.
That release first saves all writes, so an early flush from before the change of mode stays ordered. A pending flush still waits after a change to `fast`.

**Cost:** None. The destination of a migration still has a marker in either mode, because only the source knows the mode in effect ([N384](N384-disconnection-after-source-failure.md)).

**Test:** `CrossVolumeFlushModeTest`. Its first two cases fail without the fix. The others check the order across changes of mode and an agent restart.
