# N1570: A refused mirror left a volume at the other site

**Found by:** An independent tester (a model).

**Symptom:** `mirror enable` of two volumes exceeded the quota with the second. The first remained at the other site as `importing`, and was charged to the project.

**Cause:** The standbys were created one by one, and each was checked by itself.

**Fix:** The quota is checked for their total size first. Deleting the first volume after a refusal was rejected: a delayed deletion could hit a standby that a later attempt has adopted and filled.

**Cost:** One more listing of the volumes. A concurrent creation can still leave an empty volume, which a later `mirror enable` adopts.

**Tests:** `test_mirror_beyond_the_quota_leaves_no_volume` in `tests/regression/test_mirror_progress.py`.
