# N1116: An old image was the witness of a stale survivor

**Found by.** An independent tester (a model), from the journal's list of assumptions.

**Symptom.** After an undetected rollback of etcd, a stale member's copy was promoted, because the witness was an old image and lacked the same writes.

**Cause.** A restarted disk counted as a witness after a comparison with one member. That member could be the survivor, so the two vouched for each other.

**Fix.** A restarted witness must have been compared with all other active members.

**Cost.** If a server restarts while a second member is down and still active, and its disk then fails, the column needs the operator.

**Still open.** A lost history with over 1,024 changes of the column, which neither half of the servers nor a running agent or controller has noticed: the remainder of [N1101](../obsolete-members.md). `spec/witness.pml` still has no ordinary copies.

**Test.** `ObsoleteMemberTest.OldImageThatOnlyTheSurvivorHasCheckedIsNoWitness`, and `without_full_witness_comparison` of `spec/removal.pml`.
