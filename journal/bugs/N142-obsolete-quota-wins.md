# N142: A second rebuild took an obsolete quota

**Found by.** An independent tester (a model), review of the fix of K9.

**Symptom.** After two losses of etcd, the copy of a server that had missed a change won.

**Cause.** Its file kept the higher revision of the first etcd, because the value had not changed.

**Fix.** The file is also written when a listing shows another revision. Each copy names the id of its etcd, which starts with the
time of its creation, so a server that was down for the whole life of the second etcd loses too. The copy of a deleted project is dropped.

**Cost.** One read of etcd per server and change. The order of two etcds depends on the clocks of the servers that first reached them.

**Test.** `test_second_rebuild_takes_the_latest_quota`, `test_server_that_missed_a_whole_etcd_restores_no_quota` and
`test_server_that_missed_a_deletion_leaves_no_copy_of_the_project` in `tests/regression/test_old_etcd.py`.
