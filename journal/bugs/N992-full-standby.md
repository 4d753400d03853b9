# N992: The promotion of a full standby did not end

**Found by:** An independent tester (a model).

**Symptom:** A slow transfer filled the standby's disks. A promotion then failed for good, because its rollback would have freed nothing.

**Cause:** The hidden partial snapshot of N990's fix held the transfer's data, and nobody could delete it.

**Fix:** Every rollback of a standby first deletes the partial snapshots that it does not return to. A promotion or disabling also deletes a target that only some volumes have.

**Test:** `tests/regression/test_full_standby.py`. The hang depends on the time of the last partial snapshot, and occurred in one of four runs. So the test requires its cause to be gone:
after the promotion, no snapshot holds the transfer's data. Both of its cases fail without the fix.

The deletion was not fenced at first: [N1010](N1010-unfenced-deletion-of-a-target.md).

**The remaining case:** If another volume had filled the disks, the rollback still freed nothing and was refused, until the operator deleted restore points.
Now the rollback of a promotion or a disabling may take a slot of the reserve for its checkpoint. That costs at most one slot for each volume, because the next checkpoint frees the previous one.
Skipping a rollback that changes nothing was rejected: a small partial transfer lies in the log extent that the snapshot retains, and needs one.
`StandbysOnFullDisksArePromoted` in `tests/simulation/scenarios/mirror_resource_test.cc` promotes twelve standbys on full disks within 30 s, and then frees space. It fails without the fix.
