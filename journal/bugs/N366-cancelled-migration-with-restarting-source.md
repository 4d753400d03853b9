# N366: A migration that was cancelled while the source's agent restarted blocked writes

**Found by:** An independent tester (a model), review of the fixes of N220, N300 and N318.

**Symptom:** A process flushed on the destination of `log`. The migration was cancelled while the source's agent was down. The process's writes to `data` waited indefinitely, also after that agent had returned.

**Cause:** A regression of N220's fix. The destination ended its attachment in the client directory while it still waited for the source. The next connection took the flush for lost.

**Fix:** The attachment ends there only when the source has saved its writes or has ended. The destination keeps asking for as long as the source is attached.

**Cost:** The destination's empty write buffer stays that long. If the source never returns, a reconnection does not end the wait of that process until the source is detached or replaced by force.
If the source's host has failed, a disconnection before that does not count: a connection that the process opens afterwards waits too ([N384](N384-disconnection-after-source-failure.md)).

**Test:** `CrossVolumeTest.MigrationThatIsCancelledWhileTheSourceRestartsBlocksNoWrite`.
