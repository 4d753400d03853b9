# N142: A second rebuild took an obsolete quota

**Found by.** An independent tester (a model), review of the fix of K9.

**Symptom.** After two losses of etcd, the copy of a server that had missed a change won.

**Cause.** Its file kept the higher revision of the first etcd, because the value had not changed.

**Fix.** The file is also written when a revision decreases. A server that is down for the whole life of the second etcd
can still win.

**Cost.** None.

**Test.** `test_second_rebuild_takes_the_latest_quota` in `tests/regression/test_old_etcd.py`.
