# N1012: One deferred volume blocked the creation of all others

**Found by:** An independent tester (a model), as part of [N416](N416-rebuild-with-lost-column.md).

**Symptom:** While a rebuild deferred any volume, no volume could be created, and so none could be salvaged.

**Cause:** One key said whether the rebuild was complete, and that reserved every name.

**Fix:** An incomplete rebuild lists the names of the deferred volumes in `rebuild/reserved_names`, and all other names are free. The state stays `incomplete`, so earlier releases keep refusing.
A pass deletes the list before it removes a record, accepts a restored store, or works on a volume with another name.

**Still refused:** All names, while disks of two servers are silent, or while a deferred volume lacks its label or a column and those may be on silent or unknown disks. Such disks can hold further volumes.

**Quotas:** The list also names the projects of the deferred volumes, and such a pass restores the projects of the recorded ones. Any other project may grow.
All with a quota wait if the project of a deferred volume is unknown. So does one with a deleted parent whose clone has no record.

**Tests:** `OutdatedVolumeBlocksNoCreation`, `UnrecordedVolumeReservesOnlyItsName` and `OnlyTheProjectOfAnUnrecordedVolumeCannotGrow` of `ForkedMembershipTest`.
