# N348: A former member kept a column of a deleted volume

**Found by:** An independent tester (a model), core part, as a lead. A developer (a model) derived the cause from its logs and reproduced that in the simulator.

**Symptom:** After all volumes were deleted, one disk kept a column of 56 MiB.

**Cause:** A column lost another member just after it had moved off that disk. The audit keeps the old copy of a degraded column,
and nothing repeated it before `audit_interval`, 10 min.

**Fix:** A disk that keeps such a copy is audited again within 30 s.

**Cost:** One listing of that disk every 30 s.

**Test:** `RepairTest.DropsACopyThatWasKeptForADegradedColumnAfterTheDeletion`.
