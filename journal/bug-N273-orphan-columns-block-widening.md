# N273: replicas of an undone widening block every later one (open)

**Found by** a developer (a model), with simulator seed 2270017267 of 75d5f41.

**Symptom.** etcd was rolled back 0.25 s after a widening, before a disk had its label, and rebuilt 0.07 s later. The volume kept its data and
its old width, and every later attempt failed with `cannot widen volume: the disk has generation 1 and version 2`.

**Cause.** A rebuild adopts the columns beyond the label only if a replica has a generation above 0, and the auditor drops only those in
generation 0. Here the replicas got the volume's generation after the rebuild's survey; by reading, from delayed requests of the repair
scheduler. So they are neither adopted nor dropped, and reject a new creation.

**Fix.** None. Two were considered, and not built:

- Sending generation 0 to unlabeled columns would leave those of a detached volume in generation 0 after their release. On an old etcd, the
  auditor might then drop columns that the label counts.
- Dropping replicas with a generation would destroy data after a rebuild that has missed their servers.

**Test.** `WideningTest.IsRepeatedAfterARollbackThatPrecedesItsLabel` is expected to fail.
