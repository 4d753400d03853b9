# N1193: A snapshot that could not be sent was retried for good

**Found by:** An independent tester (a model).

**Symptom:** A snapshot had an unreadable block, or exceeded the standby's disks. The mirror kept sending it after the guest had overwritten or trimmed that data.

**Cause:** The sender resumed every snapshot that was newer than the standby's. A full standby reported nothing but a timeout.

**Fix:** A standby discards a transfer that fills its disks, and reports `no_space`. After that error or `data_loss`, the sender deletes the snapshot and takes a new one, once the volumes have changed and it is 5 s old.

**Cost:** The new transfer starts from the beginning. A standby's site of release 0.2.0 reports only the timeout, so its transfer is still resumed.

**Tests:** `OversizedTransferStopsNoGuestAndIsSuperseded` in `tests/simulation/scenarios/mirror_resource_test.cc`, and `test_mirror_supersedes_a_snapshot_with_an_unreadable_block` in `tests/regression/test_mirror_progress.py`.
