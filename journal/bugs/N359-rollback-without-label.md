# N359: A rolled-back import was `importing` again after a rebuild

**Found by:** An independent tester (a model), operator part.

**Symptom:** etcd and the controller were lost right after the rollback of an interrupted `import --replace`. After the rebuild the
intact volume was refused as an incomplete import. Likewise, a flattened clone had its parent again.

**Cause:** These changes of the record reached the label only with the controller's next scan, as in [K9](K9-rebuild-loses-confirmed-changes.md).

**Fix:** `change_snapshots`, which commands and API share, stores the label after a rollback, and fails unless two disks have it. After the deletion of a
snapshot, and at the start and end of a flatten, it waits at most 2 s, like a detach: the checkpoint holds those changes, and the record only
decides when space is freed. `detach --no-restore` and attachments of snapshots need no label, because a rebuild forbids every restore and ends those attachments.

**Cost:** A few reads of etcd and one synced write on the disks. A rollback takes 2 s longer while a disk with the label is silent.

**Test:** `test_rebuild_keeps_the_rollback_of_an_interrupted_import` and `test_rebuild_keeps_a_flatten_of_the_last_second` in
`tests/regression/test_old_etcd.py`. Without the fix they race with the scan, and failed in 3 and 1 of 3 runs.
