# N71: The hook crashed when etcd was slow

**Found by:** An independent tester (a model), leads part.

**Symptom:** With a slow etcd or a dead first member, the source's hook ended with a `KeyError`, and a migrated volume stayed on the source.

**Cause:** `volume status` gave etcd only 250 ms more than the local agent, and then omitted the volume's record.

**Fix:** `volume status` waits 4 s for etcd. The hook repeats it for 30 s until it has the record, and otherwise fails with a message.

**Cost:** While etcd does not answer, `volume status` takes 4 s.

**Test:** `test_migration_completes_although_etcd_is_slow` in `tests/regression/test_libvirt_hook.py`.
