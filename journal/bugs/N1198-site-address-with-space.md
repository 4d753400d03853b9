# N1198: A site's address with a space was never used

**Found by:** An independent tester (a model).

**Symptom:** `--address "A, B"` was accepted, and the mirror stopped when B became the leader.

**Cause:** Only the port was validated, and the address was stored with its space.

**Fix:** `site add` and `site set` trim each address, and refuse one that is not a host and a port. A stored list is read as before, so that its valid addresses keep working.

**Cost:** None.

**Test:** `tests/regression/test_site_addresses.py`.
