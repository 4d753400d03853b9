# N9: an incremental import overwrote a changed volume

Found by an independent tester (a model), backup and upgrade part.

**How it showed.** On an old etcd, the base check passed on a record that lacked a later attachment. The attach then
waited for the restored record, and the import overwrote saved writes.

**Cause.** The import changed a record that was marked as outdated, and trusted one that nobody had compared with the
disks yet.

**Fix.** `get_volume`, `get_volume_by_id` and `update_volume` refuse a marked record, so no caller has to remember the
check. The few that mark or restore records use variants with `unchecked` in their names. `get_confirmed_volume` also
asks two members of each column for a later generation or membership, and compares the attachment of the highest root
with the record, because failed attaches can raise an old generation beyond the disks'. An import into an existing
volume begins with it.

**Cost.** Two rounds of requests to the volume's disks per import. `volume status` fails for a marked record instead of
showing it.

**Test.** `test_incremental_import_is_refused_on_a_changed_volume` in `tests/regression/test_old_etcd.py`.
