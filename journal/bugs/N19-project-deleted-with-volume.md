# N19: A project is deleted while a volume joins it

**Found by.** An independent tester (a model), api part.

**Symptom.** The deletion of a project and a creation in it both succeeded. The next project of that name owned the
volume.

**Cause.** Each operation read one key and then wrote another.

**Fix.** The deletion is conditional on the revision that the project's record had before the volumes were listed. A
creation or move writes the volume first and then rewrites the project's record, so one of the two notices the other. A
creation that loses is undone by the controller, also after a crash; a move returns the volume to its previous project.
Only the tombstone, not a missing record, counts as a deletion.

**Cost.** One more write of etcd per creation in a project. A command that is killed within a losing move leaves the
volume in the deleted project, whose id no token can use.

**Test.** `tests/regression/test_project_isolation.py`, the tests on the deletion of a project

**Closed** by [the quota on provisioned size](../provisioned-quota.md), which replaces this mechanism. Test: `regression/test_provisioned_quota.py::test_move_is_not_stored_after_the_deletion_of_its_project`.
