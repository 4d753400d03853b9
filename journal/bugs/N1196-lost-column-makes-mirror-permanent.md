# N1196: A lost column made a mirror permanent

**Found by:** An independent tester (a model).

**Symptom:** After either site had lost a column, `mirror disable` failed for good, so the volume could not be deleted. An idle primary kept reporting a lag of 1.6 s for a standby without disks.

**Cause:** Disabling had to list and delete the snapshots, and to roll a standby back. An idle round reads no disk of the standby.

**Fix:** Disabling skips a volume of which a column was declared lost, or whose directory has no valid copy. Such a standby becomes an incomplete import. Silent disks still make it wait. A standby with a lost column answers its primary with `data_loss`, and both sites forget the lag.

**Cost:** None. `mirror demote` still needs the data, so the failback of such a site is a full copy.

**Tests:** `test_mirror_of_a_volume_with_a_lost_column_is_disabled` and `test_standby_with_a_lost_column_is_reported_and_replaced` in `tests/regression/test_mirror_progress.py`.
