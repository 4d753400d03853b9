# N1571: A damaged standby could be neither promoted nor disabled

**Found by:** A developer (a model), while looking for siblings of N1195 and N1196.

**Symptom:** The standby's agent lost its power, and every copy of a log entry of the partial transfer, or of the directory, was damaged. Both commands then failed for good, in the first case despite an intact copy.

**Cause:** Ending a lost attachment took a new attach, and deleting a partial snapshot a recovery. Both replay the log, which the rollback would discard.

**Fix:** After an attach that fails with `data_loss`, and has thus fenced the disks, the claim removes the lost attachment. A deletion that fails likewise is repeated after the rollback. Disabling makes a standby without a readable directory an incomplete import.

**Cost:** None. [N1633](N1633-damaged-snapshot-blocks-disabling.md) covers the directory of the newest hidden snapshot.

**Tests:** `test_standby_with_a_damaged_log_is_promoted` and `test_standby_with_a_damaged_directory_is_disabled` in `tests/regression/test_mirror_progress.py`.
