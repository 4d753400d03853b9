# N1214: A key rotation aborted running exports and imports

**Found by:** an independent tester (a model).

**How it showed:** After `cluster key retire`, running transfers failed with "the cluster keys differ", and left their volumes attached.

**Cause:** Only daemons reread the key file.

**Fix:** Every client of the cluster rereads it each second, with the daemons' function.

**Cost:** One small read per second and running command.

**Test:** `test_export_outlives_a_key_rotation`.
