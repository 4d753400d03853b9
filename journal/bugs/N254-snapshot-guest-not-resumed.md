# N254: A guest whose only disk is an NBD snapshot was never resumed

**Found by:** An independent tester (a model), clients part, as a lead. A developer (a model) reproduced it.

**Symptom:** The guest stayed paused with an I/O error after an agent restart.

**Cause:** The service considered only the sockets of writable volumes, and skipped a domain without one.

**Fix:** It also considers the sockets of snapshots.

**Cost:** None.

**Test:** `test_guest_whose_only_disk_is_a_snapshot_is_resumed` in `tests/regression/test_libvirt_service.py`.
