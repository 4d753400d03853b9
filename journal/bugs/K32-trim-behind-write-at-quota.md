# K32: At a quota, a guest's trims wait behind its own write

**Found by.** Already recorded by the developers (models).

**Symptom.** The manual advises trimming at the quota, but a trim waited for good behind a write that waited for that
space.

**Cause.** A volume admits operations in order, which the prefix promise requires.

**Fix.** The order stays. A trim that waits behind such a write counts the sectors that it will free, and the writes
before it are admitted if they add no more. Overlapping trims count once. A tester (a model) showed that a client could
cancel its trim by disconnecting, and repeat that without bound. So such an overdraft begins only while the volume is at
most 4 MiB above its limit.

**Cost.** The charge exceeds the limit until the trim is applied. A client that cancels the trim keeps that excess,
once, which is at most what the trim would have freed. A guest that sends no trim, or too small ones, still waits with
all its requests; the operator raises the quota or frees space in another volume. This entry covers the quota, not a
full cluster.

**Test.** `tests/regression/test_tenant_limits.py::test_trim_releases_the_waiting_write_before_it`,
`test_cancelled_trims_do_not_release_writes_repeatedly`
