# N1197: The mirrors of a dead site saturated the controller's thread

**Found by:** An independent tester (a model).

**Symptom:** With 600 mirrors of large volumes and an unreachable site, the controller read 205 MB/s, and a mirror to a healthy site lagged by up to 12 s.

**Cause:** Each mirror retried every second, and loaded its volumes' catalogs before it asked the site.

**Fix:** The mirrors of a site that has not answered share one probe a second, and do nothing else. A round that fails before it changes a snapshot keeps its catalog. While the site answers, a failing round is repeated after an eighth of the failure's duration, or 10 s at most. [The figures](../mirrors-on-full-disks.md#measurements).

**Cost:** After a long failure at a site that answers, the mirror resumes up to 10 s later.

**Tests:** `SixHundredMirrorsCostAlmostNothing` in `tests/simulation/scenarios/mirror_resource_test.cc`, and `UnreachableSiteCausesNoRepeatedReadsOfIdleVolumes` in `tests/simulation/scenarios/mirror_test.cc`.
