# N10: a rebuild on an old etcd completed with three servers silent

Found by an independent tester (a model), upgrade part.

**How it showed.** The command exited with 0. The controller then declared the silent disks lost, because no record
named them, and with them a volume that was newer than etcd.

**Cause.** The rebuild skipped its rule about silent servers if etcd was marked complete, which an old etcd is. The
controller took the absence of a record as proof that a disk is unused.

**Fix.** The rule always applies. The controller declares a disk lost only if it has audited that disk since its
election and since the last drop of etcd's revision, and found only recorded volumes. An audit of all other servers
without an unrecorded volume also suffices.

**Cost.** `metadata rebuild` with two servers down blocks creations until it is repeated, also on an intact etcd. If the
leader changes while two or more servers are down, their disks are still replaced, but stay `missing` until the operator
declares them lost.

**Test.** `test_rebuild_is_incomplete_while_registered_servers_are_silent` and
`test_controller_declares_no_disk_lost_that_it_has_never_audited` in `tests/regression/test_old_etcd.py`.
