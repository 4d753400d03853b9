# N225: A loss of etcd revived ended maintenance and drains

**Found by.** An independent tester (a model), operator part.

**Symptom.** After a rolling upgrade and a loss of etcd, all disks were in maintenance. Creations failed, and nothing was repaired.

**Cause.** A running server registered its disks again with the marks that they had at its start.

**Fix.** It registers them without marks. The rebuild adds the current ones.

**Cost.** None.

**Test.** `test_running_server_does_not_register_marks_that_have_ended` in `tests/regression/test_old_etcd.py`.
