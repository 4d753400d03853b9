# N8: the controller created a live volume again

Found by an independent tester (a model), upgrade part.

**How it showed.** On an etcd from within a creation, the controller dropped a written clone whose source snapshot was
gone, or gave the volume empty disks as active members, so that it read as zeros.

**Cause.** The state `creating` was taken as proof that the volume holds no data. That is true only of a record that
this leader has placed and not yet made ready.

**Fix.** The leader remembers those volumes. For any other `creating` record it requests an audit of every disk, which
marks the record if a disk has a later state. It continues when the disks of all servers but one are audited, because a
write set spans two servers, or when two members of a column answer with the record's own state and only disks that are
down are left.

**Cost.** A creation that a change of leader interrupts takes one more round of audits. With two servers down, it waits
until they return or are declared lost, unless two members already have a column.

**Test.** `test_creating_record_is_not_placed_on_empty_disks` and
`test_creating_clone_survives_the_deletion_of_its_source` in `tests/regression/test_old_etcd.py`.
