# N262: `disk replace` gave no reason for its wait

**Found by:** An independent tester (a model), operator part.

**Symptom:** While another member of a column was missing, `firn disk replace` printed only "1 of 1 columns left" and waited.

**Cause:** The progress line only counted columns.

**Fix:** It also names the missing members of the remaining columns. `disk drain --wait` shares that line.

**Cost:** None.

**Test:** `test_replace_names_the_missing_member_that_it_waits_for`.
