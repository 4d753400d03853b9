# K49: Attaches, clones, rollbacks and flattens exceed a quota

**Found by.** Already recorded by the developers (models).

**Symptom.** A project reached twelve times its quota.

**Cause.** A new attachment had no limit until the controller's next round, every volume was granted all that was left,
concurrent clones were checked against the same usage, and rollbacks and flattens were not checked.

**Fix.** An attachment in a project with a quota admits no growth until it has a limit, and the controller starts a
round early for it. The volumes share what is left: first what waiting writes need, then half equally and half among
those that grow. (A first version gave a small remainder to one volume per round. A tester (a model) showed that 4 KiB
writes then waited 30 s far below the quota.) Clones, snapshots, rollbacks and flattens reserve their growth in etcd
before they measure the project.

**Cost.** The first allocating write after an attach, a restart or a migration waits for the controller. After 3 s
without one, the agent derives a limit from the charges at the last detaches, which may be too high. An agent of an
earlier release cannot ask for a larger share, and still gets all that is left. Without a controller, other volumes stop
at their share. A flatten, or a killed command, holds its reservation for two minutes. A rollback at the quota can be
refused.

**Test.** `tests/regression/test_tenant_limits.py`, the first five tests; `tests/unit/controller/quota_shares_test.cc`
