# N1213: A failed thread creation ended the holder

**Found by:** An independent tester (a model), by reading.

**Symptom:** At its task limit, the holder ended when it released a guest's memory, and all guests of the host lost their kept connections.

**Cause:** It closes a large file on a new thread, and nothing caught the exception.

**Fix:** It closes the file itself then. Every other thread that a running daemon starts already handles the failure; those of a daemon's own start still end it, as after [N243](N243-failed-thread-creation.md).

**Cost:** None.

**Test:** `HolderTest.KeepsOtherDescriptorsWhenNoThreadCanCloseALargeFile`.
