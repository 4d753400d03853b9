# N17: A token reaches a volume that has moved to another project

**Found by.** An independent tester (a model), api part.

**Symptom.** A pending PATCH, attach or deletion of a project's token took back, read or destroyed a volume that an
operator had moved.

**Cause.** The project was checked once, when the request began. Everything later compared the volume's id alone.

**Fix.** The token's project travels with the request, and the transaction that acts compares it: change of settings,
resize, rename, deletion, attach, migration, rollback and deletion of a snapshot. The controller compares it before it
creates a snapshot or flattens. A report is checked again after it is made. Detach and sync name an attachment that
existed before the move, and are not compared again.

**Cost.** An added field in four requests, which daemons of earlier releases ignore. One more read of etcd for a report.

**Test.** `tests/regression/test_project_isolation.py`, the tests on a moved volume
