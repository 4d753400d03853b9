# N431: A restart of a destination broke the order of volumes that migrated from 5078e2d

**Found by:** An independent tester (a model), review of the fixes of N382 and N300.

**Symptom:** Two volumes migrated from an agent of 5078e2d, and the destination's agent restarted meanwhile. The guest flushed `log` early on the source, switched over, and wrote to `data`. After the source's host failed, only that write existed.

**Cause:** A regression of the fix of [N300](N300-restore-with-unsaved-writes.md). A stopping destination removed its `early_flush` markers once the source had saved its flushes. A current source then acknowledges none early, but an earlier release only syncs once.

**Fix:** The stop sends `ForwardFlushRequest` without the fallback, so the markers stay for an earlier release.

**Cost:** With such a source, the client's other attachments on the destination count as unsaved: the stop takes 8 s longer, and a reboot shows them as lost.

**Test:** `EarlierSourceTest.StopOfTheDestinationKeepsTheEarlyFlushMarker`.
