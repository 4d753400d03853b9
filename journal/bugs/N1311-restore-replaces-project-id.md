# N1311: `metadata restore` replaced the ids of empty projects, without a tombstone

**Found by:** an independent tester (a model).

**How it showed.** A restore on an intact etcd ended the tokens of every project without a volume. After a deletion of that project, an etcd snapshot revived the first id and its tokens.

**Cause.** Every restore renewed each empty project of its backup, whether or not it had created the record. A deletion has a tombstone only for the latest id.

**Fix.** The transaction that restores a project also marks it, under `rebuild/unproven_projects/`. Any complete rebuild renews the marked projects that are empty,
and in the same transaction writes a tombstone for the previous id and removes the mark. A flag in memory would not survive an interrupted restore.
The key that records a restored backup would renew projects again at each repetition.

**Cost.** One temporary key per project. The tombstone also applies to the backup: a second loss of etcd with the same backup drops a project that is still empty.

**Test.** `test_restore_on_an_intact_etcd_keeps_the_tokens` and `test_token_that_a_restore_has_ended_stays_ended` in `tests/regression/test_restored_projects.py`.
