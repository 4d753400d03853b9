# N41: a deleted volume took its successor's name

Found by an independent tester (a model), upgrade part.

**How it showed.** A volume was deleted while a server was down, and created again. A rebuild on an earlier etcd named
the live one `NAME-ID`, and its attachment was lost.

**Cause.** The old record reserved the name, because one disk still had a column of it.

**Fix.** The rebuild removes a record whose columns were dropped if another volume's label has its name, and such a
volume loses every comparison of names. Its remains are deferred as before.

**Cost.** None.

**Test.** `test_deleted_volume_does_not_take_the_name_of_its_successor` in `tests/regression/test_old_etcd.py`.

**Review.** An independent tester (a model) showed that the bug remained if a server was down when an etcd snapshot was restored. The rebuild
marked the old record after its survey had begun, and then ignored the survey for it. It now surveys again after marking:
`test_successor_keeps_its_name_if_a_server_is_down_at_a_restoration`.
