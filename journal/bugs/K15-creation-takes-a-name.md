# K15: a creation took the name of an unreachable volume (partly fixed)

Already recorded by the developers (models).

**How it showed.** On an old etcd, with all disks of a later volume down, a new and empty volume got its name.

**Cause.** Nothing showed that etcd was old.

**Fix.** A [restored snapshot is detected](K1-old-etcd-and-old-image.md), and creations are refused until a rebuild
is complete. So is a copy of etcd's data directory, if a running server has saved a later revision. The name can
still be taken if none has, for example if the copy is less than 5 s older than the outage. Both volumes are then kept.
Only refusing creations while any two servers are silent would close that, and it would stop them in every rack outage.

**Cost.** After a restoration, creations wait for the disks of all servers but one.

**Test.** `test_restored_snapshot_keeps_the_name_of_an_unreachable_volume` and
`test_copied_etcd_keeps_the_name_of_an_unreachable_volume` in `tests/regression/test_old_etcd.py`.
`test_undetectable_copy_keeps_the_name_of_an_unreachable_volume` is expected to fail.
