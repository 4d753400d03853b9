# N77: a disk that was newer than etcd blocked the restoration

Found by an independent tester (a model), upgrade part.

**How it showed.** The rebuild waited for `unknown/ID` although its server ran.

**Cause.** A server registered its disks only when it opened them.

**Fix.** It registers a disk again whenever its record is missing or a placeholder. An independent tester (a model)
found that health then stayed `ok` on an empty etcd, because no audit of the returning disks was due; the loss of a
disk's record now makes one due.

**Cost.** None.

**Test.** `test_added_disk_registers_again` and `test_running_controller_reports_the_volumes_that_an_empty_etcd_lacks`
in `tests/regression/test_old_etcd.py`.
