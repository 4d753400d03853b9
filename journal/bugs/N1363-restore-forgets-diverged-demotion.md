# N1363: After a restore, a demoted standby was promoted to the writes that it had set aside

**Found by:** An independent tester (a model).

**Symptom:** A standby was promoted by force, written and demoted, and its site restored an earlier backup before the next transfer. It reported a small lag, and a promotion gave writes that the primary never made.

**Cause:** Only the record in etcd said that the newest mirror snapshot had diverged.

**Fix:** A mirror snapshot that the record does not know has diverged if `diverged-TIME` follows it in the catalog. A promotion then returns to the recorded snapshot, or else to the oldest one. That makes the restored lag true as well.

**Cost:** None, and no new format. The bug remains if the operator also deletes `diverged-TIME` of every volume before the next transfer. Closing that needs a mark in the mirror snapshot's name.

**Tests:** `PromotionWithARestoredRecordOmitsTheDivergedWrites` in `tests/simulation/scenarios/mirror_test.cc`. `PromotionWithARestoredRecordNeedsNoDivergedSnapshot` is the expected failure of the remainder.
