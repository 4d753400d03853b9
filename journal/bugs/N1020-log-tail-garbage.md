# N1020: Trims just before a host failure are not cleaned (open)

**Found by:** A fresh draw of `DetachedGarbageTest.IsCleanedAfterItsAttachmentWasLost`, one of 135.

**Symptom:** A guest trimmed three quarters of its volume, and its host lost power before the next checkpoint. The volume kept all of that space until its next attach.

**Cause:** The controller [measures](../retained-garbage.md#detached-volumes) a detached volume's garbage from its latest checkpoint. The test passed only because a checkpoint usually fell among its trims.

**Not fixed:** Listing the log tail repairs damaged copies and drops lagging members, so it is no read-only step. Claiming a generation for every lost attachment would start a recovery per volume of a failed host,
just while its guests are restarted elsewhere. A trim that empties whole extents makes a checkpoint due, and an idle volume writes one after 5 s to 2 min, so the case needs a crash soon after scattered trims.

**Test:** `LogTailGarbageTest.IsCleanedAfterItsAttachmentWasLost` is an expected failure. The earlier test now waits for a checkpoint.
