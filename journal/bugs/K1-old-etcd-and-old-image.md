# K1: an old etcd, an old image and a silent member served old content

Already recorded by the developers (models).

**How it showed.** With etcd and one member from the same earlier time, and the only current member down, an attach
served the earlier content.

**Cause.** Two members that agree with etcd are a quorum. [The earlier
argument](../metadata-rollback.md#beyond-the-fault-model) that no fix exists compares this with a power loss followed by
the loss of one replica, after which the volume must be served. A second model checked it. It holds if etcd has the same
bytes in both histories, as with a copy of its data directory: agents keep nothing across a reboot, and requiring the
third member would stop every volume with one dead disk. It does not hold for `etcdctl snapshot restore`, the documented
way, which starts a new raft log.

**Fix.** A raft entry adds at most one revision, so the raft index minus the revision never decreases. The controller
stores a lower bound of it in etcd. A restored snapshot keeps its revision and violates the bound. etcd's cluster id
would not do: it is computed from the peer URLs and the token, which a restoration may repeat. While the bound is
violated, an attach needs every active member, and the rebuild marks each volume with a silent member as outdated before
it stores a new bound. The controller starts that rebuild by itself. A copy of the data directory, and a snapshot from
before the bound was first stored, stayed undetected.

**Cost.** After a restoration, one dead server stops its volumes, also running ones, until it returns or its disks are
declared lost, as after a loss of etcd. An attach sends two more requests to etcd, and the leader four per
`reconcile_interval`.

**Second fix, for a copy of the data directory.** A reviewer (a model) noted that the argument ignores what other hosts
have seen. Each server now saves the highest revision of a linearizable read, so a lagging member of etcd causes no
false report. On a lower one it stores a bound that every etcd violates, which holds after the revision has caught up.
A starting server does that before it opens its disks. Revisions are compared only under one random id of the store: an
empty etcd gets a new id and is left to the operator's procedure. A detection also replaces the id, so that a server
which returns later does not start a second rebuild. Snapshot changes, clones, snapshot listings and exports, and salvage
bypassed the first fix, and now use the same guard.

Polling every second, and a watch of all volume records, were rejected for their load on etcd. A server reads the
revision every 5 s, and after a fence, a column creation, a change of a disk record or a broken watch.

**Cost of the second fix.** Per server: a thread with an etcd client, three watches, and one read and one synced file
write every 5 s, or on average at most every second. While etcd is down, a server starts a second later.

**Third fix.** The copy could pass the saved revision, and an attach could precede the report. Servers now also save a token, and a recovery
with a silent member [asks them first](../store-history.md).

**Fourth fix.** Every running server could be as old as etcd, although a running agent or controller had seen the later state. Those now
[keep a token in memory](../store-history.md#agents-and-controllers), and mark an etcd that lacks it.

**Cost of the fourth fix.** Two reads and one write after a change of a volume, at most once a second per agent thread and controller, and one read
before each read of the restored mark. An idle agent adds nothing. One key per agent thread and controller remains in etcd.

**Limit.** If no running process that reaches etcd is newer than it, the state equals one after a loss of power, and is served. A process
compares its token before its own attach, and otherwise within a few seconds of reaching the copy. An attach on another agent can precede that.
This stays open, with the expected failure `OldServersTest.AttachOnAnotherAgentWaitsForTheCheckOfARunningAgent`.

**Test.** In `tests/regression/test_old_etcd.py`: `test_restored_snapshot_and_old_image_serve_no_old_content`,
`test_copied_etcd_and_old_image_serve_no_old_content`, `test_each_use_of_a_copy_is_reported_once` and
`test_restored_snapshot_and_old_image_export_no_old_snapshot`. The tests of the disks' own checks now disable the saved
revisions, so that they still meet an undetected rollback.
For the third fix: `StoreHistoryTest`, and the two tests `test_copy_*` in `tests/regression/test_etcd_history.py`.
For the fourth: `OldServersTest`, `test_running_agent_exposes_a_copy_that_no_server_recognizes`, and `history_with_client` of `spec/history.pml`.
