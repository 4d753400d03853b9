# N1174: A proven survivor rejected its witness

**Found by:** An independent tester (a model).

**Symptom:** One member's server was down, the second restarted and caught up, and the third's disk failed. The copy of the survivor never became active, and `declare-lost` advised `--allow-data-loss`.

**Cause:** Adding the copy's target changes the membership, which voids the survivor's catch-up, and no member was left to compare with. Its proof remains, but only `ProveReplicaRequest` used it.

**Fix:** A proven replica also admits `CompareWitnessRequest`, as `spec/witness.pml` assumes. Its listing reports the proof, so `declare-lost` counts it as a copy, and the health does not ask for the operator during the promotion.
It still refuses writers until it has compared with the new member. Letting the proof replace that comparison would have changed which members count in a recovery.

**Cost:** One byte per listed column.

**Test:** `RestartedSurvivorTest`, in `tests/simulation/scenarios/witness_test.cc`.
