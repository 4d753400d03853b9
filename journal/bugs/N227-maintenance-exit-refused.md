# N227: A maintenance could not end beside an unrecorded volume

**Found by.** A developer (a model).

**Symptom.** `server maintenance exit` asked for a metadata rebuild.

**Cause.** It shared the check for stopping a server.

**Fix.** It skips that check.

**Cost.** None.

**Test.** `test_maintenance_ends_despite_an_unrecorded_volume` in `tests/regression/test_old_etcd.py`.
