# K9: a rebuild lost a confirmed resize (partly fixed)

Already recorded by the developers (models).

**How it showed.** A resize without a controller, or in the last second before a loss of etcd, was gone after the
rebuild. So was the completion of an import.

**Cause.** Only the controller copied these changes to the disks, after the command had returned.

**Fix.** `volume resize` and `volume import` store the label on two disks before they return, as `volume set` does.
Attach, detach and the deletion of a parent do too, but wait at most 2 s and then succeed anyway: the change is in
effect, and a volume whose disks are gone must remain detachable.
Storage servers save the projects and the defaults in their state directories, and offer them to an etcd that lacks them.
A complete rebuild takes the copy with the highest revision, but a project only if a volume has its id.

**Not fixed.** A rebuild without a backup forgets the marks of disks. Adding them to those copies was not tried:
an outdated `lost` is final and destroys data. A rebuild cannot find a volume on servers that
nothing names.

**Cost.** A resize fails unless two of the up to six disks with the label respond. Two watches and files per server. An
attach or detach adds three reads of etcd and one synced write on the disks.

**Test.** In `tests/regression/test_old_etcd.py`: `test_resize_without_a_controller_survives_the_loss_of_etcd`,
`test_rebuild_keeps_attach_detach_and_deletion_of_the_last_second`,
`test_rebuild_without_a_backup_keeps_a_quota` and `test_rebuild_takes_the_latest_quota_and_defaults_of_any_server`.
`test_rebuild_without_a_backup_keeps_a_maintenance_mark` is expected to fail.
