# N992: The promotion of a full standby did not end

**Found by:** An independent tester (a model).

**Symptom:** A slow transfer filled the standby's disks. A promotion then failed for good, because its rollback would have freed nothing.

**Cause:** The hidden partial snapshot of N990's fix held the transfer's data, and nobody could delete it.

**Fix:** Every rollback of a standby first deletes the partial snapshots that it does not return to. A promotion or disabling also deletes a target that only some volumes have.

**Test:** `tests/regression/test_full_standby.py`. The hang depends on the time of the last partial snapshot, and occurred in one of four runs. So the test requires its cause to be gone:
after the promotion, no snapshot holds the transfer's data. Both of its cases fail without the fix.

The deletion was not fenced at first: [N1010](N1010-unfenced-deletion-of-a-target.md).
