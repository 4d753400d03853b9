# N77: a disk that was newer than etcd blocked the restoration

Found by an independent tester (a model), upgrade part.

**How it showed.** The rebuild waited for `unknown/ID` although its server ran.

**Cause.** A server registered its disks only when it opened them.

**Fix.** It registers a disk again whenever its record is missing or a placeholder.

**Cost.** None.

**Test.** `test_added_disk_registers_again` in `tests/regression/test_old_etcd.py`.
