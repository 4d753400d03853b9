# N680: A project exceeded its quota on an old copy of etcd

**Found by.** An independent tester (a model).

**Symptom.** After etcd had started from an old copy, a resize or a move was charged against the earlier sizes.

**Cause.** The growth asked one server to confirm etcd's history. One that had been down since the copy confirmed it.

**Fix.** A majority of the servers must confirm, [at a constant cost in etcd](../obsolete-members.md).

**Cost.** A project with a quota cannot grow while half of the servers are down.

**Test.** `test_servers_that_missed_a_resize_do_not_confirm_the_charge` in `tests/regression/test_quota_on_old_etcd.py`.
