# N1363: After a restore, a demoted standby was promoted to the writes that it had set aside

**Found by:** An independent tester (a model).

**Symptom:** A standby was promoted by force, written and demoted, and its site restored an earlier backup before the next transfer. It reported a small lag, and a promotion gave writes that the primary never made.

**Cause:** Only the record in etcd said that the newest mirror snapshot had diverged.

**Fix:** A mirror snapshot that the record does not know has diverged if `diverged-TIME` follows it in the catalog. A promotion then returns to the recorded snapshot, or else to the oldest one. That makes the restored lag true as well.

**Second fix:** The operator could delete `diverged-TIME` first. The id in the name of that mirror snapshot now starts with `44495647`. The first rule remains for demotions by release 0.2.0.

**Cost:** A demotion that had taken its final snapshot before it found the split brain takes another. The name keeps its syntax. One random id in 2^32 has the tag, which matters only after a restore.

**Tests:** `PromotionWithARestoredRecordOmitsTheDivergedWrites` in `tests/simulation/scenarios/mirror_test.cc`. For the second fix: `PromotionWithARestoredRecordNeedsNoDivergedSnapshot`.
