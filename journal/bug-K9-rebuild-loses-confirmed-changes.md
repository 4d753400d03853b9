# K9: a rebuild lost a confirmed resize (partly fixed)

Already recorded by the developers (models).

**How it showed.** A resize without a controller, or in the last second before a loss of etcd, was gone after the
rebuild. So was the completion of an import.

**Cause.** Only the controller copied these changes to the disks, after the command had returned.

**Fix.** `volume resize` and `volume import` store the label on two disks before they return, as `volume set` does. Not
fixed: a rebuild without a backup forgets quotas and the marks of disks, which no disk stores, and cannot find a volume
on servers that nothing names.

**Cost.** A resize fails unless two of the up to six disks with the label respond.

**Test.** `test_resize_without_a_controller_survives_the_loss_of_etcd` in `tests/regression/test_old_etcd.py`.
`test_rebuild_without_a_backup_keeps_a_quota` is expected to fail.
