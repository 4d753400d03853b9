# N416: a rebuild never restored a volume that had lost a column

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

Three cases stayed deferred at first. Each is now a lost column under the same condition:

| Case | Fix |
|---|---|
| The lost disks had all labels | The record is derived from the root, with the name `unlabeled-ID`. A salvage needs only the size and the column count. Its first column has no members, so nothing can write with the unknown layout seed. A label that appears later replaces it. |
| The label lacks a lost column that was just added | The root counts the columns. |
| A disk has only the remains of an aborted widening for that column | A replica below `column_version_min` neither counts as the column nor outdates its record. |

Labels on all columns were rejected: each change of a record would cost up to 1,026 requests instead of 6, and existing volumes would lack them.

A volume without a label may be a clone, and its parent would free the inherited data at once. So until it is deleted, it counts as a clone of every volume that has had one.
A volume that no writer has fenced has nothing to salvage, and needs `--discard`.

**Tests:** `LostColumnTest`, `LostAddedColumnTest`, `MetadataLossTest.DeletedParentRemainsForACloneWithoutALabel` and `tests/regression/test_lost_column.py`.
