# N16: `declare-lost` trusted a copy that was never compared

**Found by:** An independent tester (a model), storage part.

**Symptom:** With two members down and the third restarted from an old image, both were declared lost without `--allow-data-loss`. The
attach served old content with health `ok`.

**Cause:** A member that was catching up counted as the remaining copy unless a working one was given up.

**Fix:** A member that is catching up never counts.

**Cost:** If the last member has restarted, the operator must pass `--allow-data-loss`, although it may be complete.

**Test:** `DiskLossTest.CountsNoRestartedMemberThatHasComparedWithNobody`.
