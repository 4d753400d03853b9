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
`volume set --project`. An older etcd snapshot, which the rebuild cannot tell from a current store by its projects,
still revives a deleted project's unrevoked tokens if no volume shows a successor.

**Test.** `tests/regression/test_project_isolation.py`, the two tests on a restored backup

**Review (model-labelled):** The remainder is open, not impossible. A rebuild after a rollback could end every project's
tokens, at the cost of issuing new ones, or the disks could keep the tombstones of projects.
