# N991: Two sites became primary without --force

**Found by:** An independent tester (a model).

**Symptom:** After a planned switch, the new primary's etcd was restored to when it was a standby. Its volumes came back writable, but it answered as a standby, so the other site could be promoted. No data was lost.

**Cause:** The answer came from the mirror's record alone. Likewise, undoing a demotion asked nobody, which is safe only if the local record is current.

**Fix:** A site answers a promotion's query as a standby only if its volumes have the mark, and their disks confirm those records. Every promotion without `--force` asks the other site.
The controller corrects a role that the marks contradict.

**Test:** `test_promoted_site_stays_primary_on_old_etcd` in `tests/regression/test_mirror_on_old_etcd.py`.
