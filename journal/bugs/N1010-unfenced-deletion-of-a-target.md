# N1010: A late deletion could remove a standby's only complete snapshot

**Found by:** A developer (a model), by reading the fix of [N992](N992-full-standby.md). The simulator then reproduced it.

**Symptom:** A promotion deletes a target that only some volumes have. If it was replaced and refused, the next transfer completed that target and deleted the base.
The delayed deletion then left the group without a complete snapshot, so it could not be promoted until a full copy had arrived.

**Cause:** The claim was checked by a read before the request, and the request did not name it.

**Fix:** The request carries the transfer id, and the controller compares it in the transaction that adds the snapshot to `deleting_snapshot_ids`.
That alone was not enough: a recorded deletion takes effect at any later time. So each claim first completes the deletions that the records list.

**Tests:** `IncompleteTargetTest`, and the mutations `without_claim_in_deletion` and `without_deletion_at_claim` of `spec/mirror_transfer.pml`.
