# N1355: an older etcd or a backup silently reverted the default `durable`

**Found by:** an independent tester (a model) from reading, and reproduced by a developer (a model).

**How it showed.** The defaults had a rate limit when etcd was saved, and became `durable` later. After a recovery from a snapshot, a copy or a metadata backup, new volumes were `fast`.

**Cause.** A server reported its copy only if etcd had no such key, and otherwise replaced the copy with the older value.

**Fix.** A server also reports, and keeps, a copy that follows etcd's entry (`is_entry_older()`). Revisions are comparable if the copy has the store's id, or the entry precedes that id.
A restore adds the backup's defaults as one more copy. The latest copy applies at once, and a complete rebuild writes it. A counter in the record would be simpler, but 0.2.0 would not maintain it.

**Cost.** No new format. A backup no longer undoes a later `cluster defaults`. From reading, a server that misses a rollback, a later change and a second rollback can still report an obsolete copy.

**Test.** `test_recovery_keeps_defaults_that_follow_the_saved_record` in `tests/regression/test_recovery_answers.py`.
