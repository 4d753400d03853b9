# N1630: A mirror beyond the volume count left a volume at the other site

**Found by:** An independent tester (a model).

**Symptom:** The site's project had room for one more volume. `mirror enable` of three was refused, but the first remained there as an empty import.

**Cause:** The fix of [N1570](N1570-refused-mirror-leaves-volume.md) checked one record with the total size, which counts as one volume.

**Fix:** `check_group_quota` charges a record for each volume, with the same code as a single creation.

**Cost:** None.

**Test:** `test_mirror_beyond_the_volume_count_leaves_no_volume` in `tests/regression/test_mirror_progress.py`.
