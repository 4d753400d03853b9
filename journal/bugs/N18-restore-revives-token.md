# N18: A restored backup gives a later project's volumes to an ended token

**Found by.** An independent tester (a model), api part.

**Symptom.** After `metadata restore`, the token of a deleted project read and deleted the volumes of a new project of
that name.

**Cause.** The backup restored the earlier project's id, and volumes named their project without an id.

**Fix.** A volume records its project's id, which its label carries to the disks, and a token must have that id. A
rebuild gives a restored project the id that its volumes have, and so does `project create` for a project whose record
was lost. A deletion leaves a tombstone, so a deleted project's id is never adopted.
A project that a backup restores without any volume gets a new id, because nothing shows that it still existed.

**Cost.** Such a project needs new tokens. Volumes that joined their project under an earlier release have no id until
`volume set --project`.

**Second fix, for an older etcd.** A snapshot or a copy of etcd still revived the project with its tokens. Every storage
server now watches the tombstones of projects, saves them in its state directory, and creates them again in an etcd that
lacks them. A tombstone is true for ever, so that needs no detection of the rollback. A complete rebuild then removes the
project's record. Ending all tokens after a rollback was rejected, because it would stop every tenant. The API cannot keep
the tombstones, because its service may write no file.

**Cost of the second fix.** One watch and one file per server. The token works until the first server has reached the
older etcd. No disk serves before that, unless etcd started after the servers, which then need a moment.

**Third fix.** Before a server starts, an old copy of etcd is equal to the current one of its time. So the API now [asks a server](../store-history.md) at each
request with a project's token, and answers 503 if none confirms. That server first restores its tombstones. The operator's tokens need no server.

**Fourth fix.** One server that had missed the deletion still confirmed the copy. The API now [asks a majority](../obsolete-members.md), and for the next 0.5 s one server of it.
The tokens of projects therefore get 503 while half of the servers are down.

**Limit.** One of those servers must have seen the deletion. Commit 5078e2d recorded neither tombstones nor the ids of volumes' projects, so nothing tells two of its projects of one name apart.

**Test.** `tests/regression/test_project_isolation.py`, the two tests on a restored backup and the two on an older etcd.
`test_older_etcd_refuses_the_token_of_a_deleted_project_before_a_server_starts` covers the third fix, and `test_server_that_missed_a_deletion_does_not_revive_its_token` the fourth.
