# N18: A restored backup gives a later project's volumes to an ended token

**Found by.** An independent tester (a model), api part.

**Symptom.** After `metadata restore`, the token of a deleted project read and deleted the volumes of a new project of
that name.

**Cause.** The backup restored the earlier project's id, and volumes named their project without an id.

**Fix.** A volume records its project's id, which its label carries to the disks, and a token must have that id. A
rebuild gives a restored project the id that its volumes have, and so does `project create` for a project whose record
was lost. A deletion leaves a tombstone, so a deleted project's id is never adopted.

**Cost.** Volumes that joined their project under an earlier release have no id until `volume set --project`. A backup
still restores a project that was deleted after it, and that project's unrevoked tokens with it, if no volume shows a
successor.

**Test.** `tests/regression/test_project_isolation.py::test_restored_backup_does_not_give_a_successor_to_an_ended_token`
