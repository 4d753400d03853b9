# N229: A rebuild failed beside another one

**Found by.** A developer (a model).

**Symptom.** `metadata rebuild` failed with `conflict` while the controller was rebuilding too.

**Cause.** Both write `rebuild/state`, `rebuild/log_offset` and the same records.

**Fix.** After such a conflict the rebuild starts again, for at most 8 attempts.

**Cost.** Each attempt surveys the disks again.

**Test.** `test_rebuild_repeats_itself_after_a_conflicting_write` in `tests/regression/test_old_etcd.py`.
