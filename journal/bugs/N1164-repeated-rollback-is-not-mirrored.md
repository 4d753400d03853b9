# N1164: A repeated rollback was not mirrored

**Found by:** An independent tester (a model).

**Symptom:** A rollback failed after it was recorded, and succeeded when it was repeated. Both sites reported a current standby, which had the discarded content.

**Cause:** The sender took a detached volume for unchanged while its last attachment id was. Both attempts record the same id.

**Fix:** The volume's record counts the changes of its content. Each attempt increments the count before the rollback, and again after it. The sender compares the count, and also the id of a lost attachment.

**Cost:** The volume's record has the new key `content_change_count`.

**Tests:** `RepeatedRollbackIsMirrored` in `tests/simulation/scenarios/mirror_test.cc`.
