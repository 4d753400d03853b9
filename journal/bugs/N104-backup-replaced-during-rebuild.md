# N104: a periodic backup replaced the last good one after a loss of etcd

Found by an independent tester (a model), operator part.

**How it showed.** Once a rebuild had restored some volumes and etcd's revision exceeded the file's, the backup replaced
it with one that lacked volumes and quotas.

**Cause.** Only a lower revision or an etcd without volumes counted as a loss.

**Fix.** The file is also kept while a rebuild is incomplete, and after a rebuild of an empty etcd until a backup has
been restored. The first version also counted a rebuild that found no volume, as an independent tester (a model) showed.

**Cost.** After a rebuild without a restore, the periodic backup needs a new path.

**Test.** `test_backup_is_not_replaced_before_it_is_restored` and `test_rebuild_without_volumes_does_not_stop_backups`
in `tests/regression/test_old_etcd.py`.
