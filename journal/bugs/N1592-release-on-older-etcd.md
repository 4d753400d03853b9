# N1592: A domain that stopped on an older etcd left its volume attached

**Found by:** An independent tester (a model), by reading. A test confirmed it.

**Symptom:** A domain ended between the restore of an etcd snapshot and the rebuild. Its attachment returned with the rebuild, and nothing ended it.

**Cause:** The hook skipped the detach if `volume status` showed no attachment, and removed the owner file. Only the detach checks the record against the disks.

**Fix:** The hook skips the detach only for its own lost attachment. The service repeats a detach that fails.

**Cost:** One more command if the attachment has already ended.

**Test:** `test_volume_is_detached_if_its_domain_stops_on_an_older_etcd` in `tests/regression/test_libvirt_release.py`.
