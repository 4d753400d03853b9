# N92: An empty token file blocks revocation; labels carry terminal controls

**Found by.** An independent tester (a model), leads part.

**Symptom.** `token revoke` failed for every token. U+009B in a label reached the operator's terminal.

**Cause.** One invalid file failed the listing. Only ASCII control characters were refused.

**Fix.** An invalid file, which authenticates nobody, is reported and skipped. Labels refuse U+0080 to U+009F, and text
output escapes those that are stored.

**Cost.** None.

**Test.** `tests/regression/test_tenant_limits.py`, the last two tests
