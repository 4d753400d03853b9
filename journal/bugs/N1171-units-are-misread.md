# N1171: Units were misread without a warning

**Found by:** An independent tester (a model).

**Symptom:** `--restore-points 1M:2` meant minutes, `100Mb` megabytes, `--snapshot-limit 010` eight, and `--quota 0.5` no quota.

**Cause:** Units ignored case, fractions of a byte were dropped, and CLI11 reads a leading zero as octal.

**Fix:** `M` is no duration, a capital letter with `b` is no size, and a fraction of a byte or a number that rounds to 0 is refused. Every integer option is decimal.

**Cost:** A site file or a setting with such a value must be corrected before the upgrade.

**Tests:** `RejectsBitsMonthsAndFractionsOfBytes` in `tests/unit/base/quantities_test.cc`, and `test_integer_with_leading_zero_is_decimal` in `tests/regression/test_decimal_options.py`.
