# N1020: Trims just before a host failure were not cleaned

**Found by:** A fresh draw of `DetachedGarbageTest.IsCleanedAfterItsAttachmentWasLost`, one of 135.

**Symptom:** A guest trimmed three quarters of its volume, and its host lost power before the next checkpoint. The volume kept all of that space until its next attach.

**Cause:** The controller [measures](../retained-garbage.md#detached-volumes) a detached volume's garbage from its latest checkpoint. Listing the log after that is no read-only step.
It already recovered a volume after a detach of its lost attachment, and one that belongs to a project.

**Fix:** It now also recovers and cleans any other volume whose attachment has been lost for 15 s. It takes one such volume at a time, because the guests of the failed host are restarting, and an attach preempts it.
As for all such cleaning, the latest root must be of the record's generation, so it does not follow a salvage or a metadata rebuild.

**Cost:** One recovery and one generation per lost attachment that no guest replaces within 15 s, and again after each change of the leading controller.

**Test:** `LogTailGarbageTest.IsCleanedAfterItsAttachmentWasLost`, with the limits that it had as an expected failure.
