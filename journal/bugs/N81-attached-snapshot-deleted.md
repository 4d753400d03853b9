# N81: A snapshot is both deleted and attached

**Found by.** An independent tester (a model), volume part.

**Symptom.** Both commands succeeded, and reads of the export failed.

**Cause.** The deletion checked the record and changed the disks; the attach checked the disks and changed the record.

**Fix.** The deletion first marks the snapshot in the record, in the transaction that checks for attachments. An attach
refuses a marked snapshot, and checks the disks again after it has recorded itself. The controller completes a marked
deletion in the background, so no mark remains after a crash.

**Cost.** Two more writes of etcd per deletion, and one more read of the catalog per attach. A deletion that failed
after its mark still takes effect.

**Test.** `tests/regression/test_snapshot_requests.py`: `test_snapshot_is_not_both_deleted_and_attached`,
`test_interrupted_deletion_of_a_snapshot_is_completed`
