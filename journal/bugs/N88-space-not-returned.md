# N88: space was not returned

Found by an independent tester (a model), volume part. The storage part found the slots.

**How it showed.** Each snapshot of a detached volume kept a slot per replica. A disk file did not shrink if its server restarted within 30 s of a deletion.

**Cause.** The controller measured a detached volume once per attachment. An opening disk assumed that slots above the highest one in use had been discarded.

**Fix.** The controller measures again when the recorded garbage has grown by four extents. An opening disk discards the free slots up to the highest one that its journal names.

**Cost.** Slots stay allocated if the journal was also rewritten within those 30 s. K54 remains: after a rename, salvage or rebuild, a detached volume is not cleaned until it has been attached.

**Test.** `DetachedSnapshotSpaceTest` and `DiscardsSlotsThatWereFreedJustBeforeARestart`. `IsCleanedAfterARename` is expected to fail.
