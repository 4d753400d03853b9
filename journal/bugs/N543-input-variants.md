# N543: Credentials and bodies were refused without their cause

**Found by:** An independent tester (a model).

**Symptom:** A key or password file with a byte order mark or CRLF, and a token with spaces around it, failed as wrong credentials. Invalid JSON had no position, and a repeated key took its last value.

**Fix:** The mark, the carriage return and the spaces are ignored. The API passes on the parser's cause and position, and refuses a repeated key.

**Cost:** An etcd password cannot end with a carriage return.

**Test:** `tests/regression/test_input_variants.py`.
