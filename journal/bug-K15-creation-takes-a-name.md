# K15: a creation took the name of an unreachable volume (partly fixed)

Already recorded by the developers (models).

**How it showed.** On an old etcd, with all disks of a later volume down, a new and empty volume got its name.

**Cause.** Nothing showed that etcd was old.

**Fix.** A [restored snapshot is detected](bug-K1-old-etcd-and-old-image.md), and creations are refused until a rebuild
is complete. With a copy of etcd's data directory the name can still be taken, and both volumes are kept.

**Cost.** After a restoration, creations wait for the disks of all servers but one.

**Test.** `test_restored_snapshot_keeps_the_name_of_an_unreachable_volume` in `tests/regression/test_old_etcd.py`.
`test_copied_etcd_keeps_the_name_of_an_unreachable_volume` is expected to fail.

**Review (model-labelled):** [The argument](metadata-rollback.md#beyond-the-fault-model) shows only that no fix is
complete. It names two untried designs itself, and rejects the complete one, refusing creations while a disk is silent,
for its cost. The stored revision that the review of [K1](bug-K1-old-etcd-and-old-image.md) proposes would cover most
cases without that cost. The remainder is open, not impossible. It loses no data.
