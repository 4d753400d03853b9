# K4: deleting a rolled-back `creating` record destroyed a clone's data

Already recorded by the developers (models).

**How it showed.** With its disks down, the deletion of such a record wrote the tombstone at once. The disks dropped
what an unrecorded clone inherited.

**Cause.** Only `ready` records were retired until their disks had answered.

**Fix.** A `creating` record can be deleted only while the leader knows the volume to be unused; see
[N8](N8-creating-record-on-old-etcd.md).

**Cost.** Such a deletion is refused until the disks respond or are declared lost.

**Test.** `test_deletion_of_a_creating_record_waits_for_its_disks` in `tests/regression/test_old_etcd.py`.
