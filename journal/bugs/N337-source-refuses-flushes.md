# N337: A migration's source refused flushes

**Found by:** An independent tester (a model), clients part.

**Symptom:** If a read of the destination was in flight at the handover, the next flush of the source's idle client failed with `ESHUTDOWN`.

**Cause:** The source took every request of the volume for one of its own client that was about to be refused, also a forwarded read.

**Fix:** The endpoint counts only its own requests.

**Cost:** None.

**Test:** `test_source_answers_flushes_after_a_handover_during_a_forwarded_read` in `tests/regression/test_migration_flush.py`.
