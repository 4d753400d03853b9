# N141: A rebuild restored defaults that had been reset

**Found by.** An independent tester (a model), review of the fix of K9.

**Symptom.** After a reset of the cluster defaults while a server was down, a rebuild restored the earlier ones.

**Cause.** The reset deleted the record, and that server reported it as lost.

**Fix.** A reset stores the built-in values.

**Cost.** None.

**Test.** `test_rebuild_keeps_defaults_that_were_reset_without_a_server` in `tests/regression/test_old_etcd.py`.
