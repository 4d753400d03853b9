# N416: a rebuild never restored a volume that had lost a column (partly fixed)

**Found by:** An independent tester (a model), operator part.

**Symptom:** etcd and the three servers of one of seven columns were gone, without a backup. After their disks were declared lost, every `metadata rebuild` deferred the volume and required no disk.
The volume could not be salvaged, and no volume could be created until `--discard` had destroyed the other six columns.

**Cause:** A label has no memberships, so only a column's own disks know its members. The rebuild required a membership for every column.

**Fix:** If disks of at least two servers are declared lost and every other known disk responds, such a column gets a membership with version 0 and no members. Until then, the silent disks are required.
The command lists the volume in `incomplete_volumes`, and `firn status` reports `column_lost`.

The column may still exist on servers that the rebuild does not know. That is safe without a new option:

- A recovery needs an answer of an active member of every column, so only a salvage opens the volume, and no writer changes the other columns.
- Every replica has a higher version than 0, and later rebuilds keep the 0. When one appears, the auditor marks the record outdated, and the controller's rebuild takes the members from the disks.
- The controller neither repairs a column without an active member, nor drops a replica of a column with fewer than three.

**Cost:** A record can have a column without members. A rebuild by an earlier release would raise its version, and a replica that appears afterwards would be kept but not used.

**Remains:** The volume stays deferred if the lost disks had all of its labels, if its label lacks a lost column that was just added, or if a disk has only the remains of an aborted widening for that column.

**Test:** `LostColumnTest.AttachFailsAndSalvageCopiesTheOtherColumns` and `LostColumnTest.ColumnIsRestoredWhenItsServersAppear`.
`regression/test_lost_column.py::test_rebuild_restores_a_volume_whose_labels_are_lost` is an expected failure. The two cases of a widening have no test, and no fix of the three was tried.
