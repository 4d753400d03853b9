# N1352: after a promotion, a restore point's clone took the other site's last rate limits

**Found by:** an independent tester (a model).

**How it showed.** The primary set 1 IOPS after a restore point. After a forced promotion, the clone of that point had 1 IOPS.

**Cause.** `get_inherited_settings()` dropped the limits only while the volume was a standby.

**Fix.** It drops them for every restore point.

**Cost.** None.

**Test.** `test_copy_of_a_restore_point_ignores_later_settings_of_the_primary` in `tests/regression/test_initial_settings.py`.
