# N990: A mirror resumed a transfer that a promotion had discarded

**Found by:** An independent tester (a model).

**Symptom:** The standby's etcd was restored to the time of a partial transfer, which a forced promotion had rolled back since. The transfer resumed at the recorded offsets.
The standby then lacked the earlier chunks for good, and reported that it was current.

**Cause:** The progress was only in etcd, and described the volume's current content. It relied on every claim clearing it.

**Fix:** Progress is a partial snapshot, and a transfer resumes by rolling back to it. An old record names either a snapshot that is still right, or none.

**Tests:** `test_transfer_does_not_resume_on_rolled_back_content` in `tests/regression/test_mirror_on_old_etcd.py`, and the mutation `without_rollback_to_partial`.
