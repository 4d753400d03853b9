# N101: discarding a deleted parent destroyed its clones

Found by an independent tester (a model), operator part.

**How it showed.** A rebuild deferred a deleted parent because of one silent disk, and advised to discard deleted
volumes. The discard succeeded, and the parent's clone never opened again.

**Cause.** `--discard` wrote the tombstone of any deferred volume.

**Fix.** It discards nothing while a record or label names one of the volumes as its origin, unless that clone is
discarded too or the disks have dropped either already. A volume that has had clones is also kept while disks of two
servers are silent, because they may hold a clone.

**Cost.** To give up such a parent, its clones must be deleted or discarded with it.

**Test.** `test_deleted_parent_of_a_clone_is_not_discarded` in `tests/regression/test_old_etcd.py`.
