# K54: A detached volume kept its garbage after a rename or a salvage (fixed for intact volumes)

**Found by:** The developers (models), who recorded it as a cost of the [design](../retained-garbage.md#detached-volumes).

**Symptom:** A volume that was renamed or salvaged right after its detach kept four times its live data.

**Cause:** A rename, a salvage and a metadata rebuild start a generation without a root. The controller cannot tell that from a running salvage, so it does not clean.

**Fix:** A rename requests a reclaim if the record shows eight extents of garbage. So does the end of a salvage that has read everything. That was once rejected because the request could fence the next salvage,
but a reclaim now pauses for the claim of one ([N345](N345-reclaim-claims-during-salvage.md)).

**Kept on purpose:** After a salvage that missed data, a writer would delete extents of a volume for which the operator may still be restoring disks.
After a rebuild, it could fence an attachment that no label recorded ([K9](K9-rebuild-loses-confirmed-changes.md)), and discard its unsaved writes. Such volumes keep their garbage until their next attach.

**Cost:** Such a rename or salvage is followed by a recovery in the controller.

**Test:** `DetachedGarbageTest.IsCleanedAfterARename`, `IsCleanedAfterASalvage`, and `SalvagedGarbageTest.StaysIfTheSalvageHasMissedData`.
