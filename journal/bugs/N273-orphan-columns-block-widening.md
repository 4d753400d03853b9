# N273: replicas of an undone widening block every later one

**Found by** a developer (a model), with simulator seed 2270017267 of 75d5f41. Seeds 3563 and 4401 of 0c585ee show it too.

**Symptom.** etcd was rolled back 0.25 s after a widening, before a disk had its label, and rebuilt 0.07 s later. The volume kept its data and
its old width, and every later attempt failed with `cannot widen volume: the disk has generation 1 and version 2`.

**Cause.** A rebuild adopts the columns beyond the label only if a replica has a generation above 0, and the auditor drops only those in
generation 0. A replica that gets the volume's generation after the rebuild's survey, or whose record no rebuild restores, is neither adopted
nor dropped, and rejects a new creation.

**Fix.** When a disk rejects the creation, the widener lists all disks that are not lost, and drops the replicas beyond the record's columns
that have a generation. It drops none unless all disks respond, the record is unchanged, and each of these replicas

- has no extent, so it holds no data;
- has no writer's binding, so no root counts its column;
- has a generation below the volume's, which all members have just installed, so no writer can start to use it during the check.

Two other fixes were rejected. Generation 0 for unlabeled columns would let the auditor drop, on an old etcd, columns that the label counts.
Dropping every replica with a generation would destroy data after a rebuild that has missed its servers.

**Cost.** One listing of all disks per rejected attempt. If a condition does not hold, the volume keeps its width, and `firn status` reports `widening_blocked` with the reason.

**Test.** `WideningTest.IsRepeatedAfterARollbackThatPrecedesItsLabel`. `KeepsAllOrphanReplicasIfOneHasAnExtent` and
`KeepsAllOrphanReplicasIfAWriterHasFencedOne` cover the first two conditions, and the report.
