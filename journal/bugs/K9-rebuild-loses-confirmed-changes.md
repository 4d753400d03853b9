# K9: a rebuild lost a confirmed resize

Already recorded by the developers (models).

**How it showed.** A resize without a controller, or in the last second before a loss of etcd, was gone after the
rebuild. So was the completion of an import.

**Cause.** Only the controller copied these changes to the disks, after the command had returned.

**Fix.** `volume resize` and `volume import` store the label on two disks before they return, as `volume set` does.
Attach, detach and the deletion of a parent do too, but wait at most 2 s and then succeed anyway: the change is in
effect, and a volume whose disks are gone must remain detachable.
Storage servers save the projects and the defaults in their state directories, and offer them to an etcd that lacks them.
A complete rebuild takes the copy with the highest revision, but a project only if a volume has its id.


Servers also save all disk records, and report them to an etcd that awaits its rebuild. The latest copy registers the disks of servers that
are down, so the rebuild waits for them. Its marks are added at the completion. A lost disk that a column names is only drained, because an
outdated `lost` would destroy data. Exports and failed imports store the label like a detach. A cancelled migration need not, because
a rebuild ends every migration.

**Second fix.** An attach, detach or deletion succeeded although fewer than two disks had stored it. Requiring those disks would leave a volume
without disks attached for ever. The command now writes the label, or the deletion, to an immutable key, and waits until [any two
servers](../store-history.md) have saved that key. They create it again in an etcd that lacks it. A rebuild completes with at most one silent server,
so it finds the event. With fewer than two servers the command fails, and says that the change is in effect. The controller copies such a label
to the disks and deletes the key. The key of a deletion remains until its tombstone is archived.

**Third fix.** A rebuild forgot a flatten that waited for its first slot. The label now has that request, which takes 28 bytes while it waits. The test is `MetadataRebuildTest.KeepsAFlattenThatWaitsForSpace`.

**Still open.** A rebuild completes without a volume whose servers are all down, if no running server has a copy of their disk records. That takes servers that were added
while all the running ones were down, or the loss of all those state directories. The volume keeps its data, and the next rebuild after its servers' return restores it.

The running machines then have exactly the state of a cluster that never had those servers, in which the rebuild must complete. So only an earlier refusal could help:
no placement on a new server before all but one of the earlier servers, or a majority that the rebuild then requires, have saved its record. That would stop
repair onto new servers while older ones are down, which is when they are added, and does nothing for lost state directories. It was not built.
`test_rebuild_waits_for_servers_that_no_saved_record_names` is expected to fail.

**Cost.** A resize fails unless two of the up to six disks with the label respond. Five watches and files per server. The copy of the disk records is one key, which etcd's request limit of 1.5 MiB restricts to
some 6,000 disks (an estimate). An
attach or detach adds three reads of etcd and one synced write on the disks.

**Test.** In `tests/regression/test_old_etcd.py`: `test_resize_without_a_controller_survives_the_loss_of_etcd`,
`test_rebuild_keeps_attach_detach_and_deletion_of_the_last_second`,
`test_rebuild_without_a_backup_keeps_a_quota` and `test_rebuild_takes_the_latest_quota_and_defaults_of_any_server`.
Also the three other tests `test_rebuild_without_a_backup_*`, `test_rebuild_drains_a_lost_disk_that_a_column_names`,
`test_server_that_missed_the_end_of_a_mark_does_not_restore_it` and `test_rebuild_keeps_the_end_of_a_transfer`.
For the second fix: the three tests of a detach or deletion in `tests/regression/test_etcd_history.py`.
