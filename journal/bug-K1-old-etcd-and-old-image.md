# K1: an old etcd, an old image and a silent member served old content (partly fixed)

Already recorded by the developers (models).

**How it showed.** With etcd and one member from the same earlier time, and the only current member down, an attach
served the earlier content.

**Cause.** Two members that agree with etcd are a quorum. [The earlier
argument](metadata-rollback.md#beyond-the-fault-model) that no fix exists compares this with a power loss followed by
the loss of one replica, after which the volume must be served. A second model checked it. It holds if etcd has the same
bytes in both histories, as with a copy of its data directory: agents keep nothing across a reboot, and requiring the
third member would stop every volume with one dead disk. It does not hold for `etcdctl snapshot restore`, the documented
way, which starts a new raft log.

**Fix.** A raft entry adds at most one revision, so the raft index minus the revision never decreases. The controller
stores a lower bound of it in etcd. A restored snapshot keeps its revision and violates the bound. etcd's cluster id
would not do: it is computed from the peer URLs and the token, which a restoration may repeat. While the bound is
violated, an attach needs every active member, and the rebuild marks each volume with a silent member as outdated before
it stores a new bound. The controller starts that rebuild by itself. A copy of the data directory, and a snapshot from
before the bound was first stored, stay undetected.

**Cost.** After a restoration, one dead server stops its volumes, also running ones, until it returns or its disks are
declared lost, as after a loss of etcd. An attach sends two more requests to etcd, and the leader four per
`reconcile_interval`.

**Test.** `test_restored_snapshot_and_old_image_serve_no_old_content` in `tests/regression/test_old_etcd.py`.
`test_copied_etcd_and_old_image_serve_no_old_content` is expected to fail.

**Review (model-labelled):** The argument holds only if no responding host has seen etcd after the copy was taken. That
agents keep nothing across a reboot is a design choice, and the argument ignores servers outside the column. A narrower
fix is possible, and was not tried: every server and agent durably stores the highest etcd revision that it has seen,
and a lower revision is treated as a restoration. That would detect a copy in most clusters, until etcd's revision
passes the stored one. No fix exists if all of those hosts are old or silent too.
