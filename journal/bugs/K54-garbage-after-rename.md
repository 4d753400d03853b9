# K54: A detached volume kept its garbage after a rename (partly fixed)

**Found by:** The developers (models), who recorded it as a cost of the [design](../retained-garbage.md#detached-volumes).

**Symptom:** A volume that was renamed right after its detach kept four times its live data.

**Cause:** A rename, a salvage and a metadata rebuild start a generation without a root. The controller cannot tell that from a running salvage, so it does not clean.

**Fix:** A rename requests a reclaim if the record shows eight extents of garbage. Salvaged and rebuilt volumes stay as they are. The same request would work,
but it starts a writer that deletes extents, on a volume for which the operator may still be restoring disks.

Two narrower variants were examined and not built. After a salvage that found no damage, the request could fence the next salvage, and would help only volumes that needed none.
After a complete rebuild, the writer could fence an attachment that no label recorded ([K9](K9-rebuild-loses-confirmed-changes.md)), and discard its unsaved writes.

**Cost:** Such a rename is followed by a recovery in the controller.

**Test:** `DetachedGarbageTest.IsCleanedAfterARename`. `IsCleanedAfterASalvage` is an expected failure.
