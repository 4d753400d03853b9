# Promoting a copy from one member

A column with one working member, its survivor, got a [protective copy](double-faults.md), but its volume waited for an operator.
The automatic promotion had lost a saved write ([N860](bugs/N860-stale-survivor-in-an-older-etcd.md)): after a rollback of etcd, a member that was marked absent looks like a survivor.

## What no design can do

A writer marks a member absent with etcd and the other two members alone. If those two servers are off and etcd is rolled back, every remaining machine is in a state that it would also have
if that writer had never existed. So two stopped servers need the operator, unless every failover waits for a third machine.

But the routine double fault has a bad disk in a running server. That server still has the index of the replica in memory. Such a member is a **witness**.

| Evidence | Result |
|---|---|
| A majority of the servers saves each removal before the writer uses it | Not built. It would cover two stopped servers, but each failover would wait for a write of the state directory on half of the cluster, and agents of 77667fd omit it. |
| The witness has no newer membership than etcd | Rejected by argument. An older etcd passes any version by replacing the target of the copy, and a stalled witness installs that version from a fence. |
| The witness notes members that became active without having joined | Rejected by argument. A restart forgets that, and it misses a member that was joining in the lost history. |
| The survivor has every block, root and manifest that the witness lists | Chosen. It says nothing about histories, so no rollback can deceive it. It is the ordinary copy from two members, in which the second only lists. |

The comparison can fail without a loss, if the witness has an unsaved append that never reached the survivor. The column then waits as before. Blocks of earlier generations beyond the manifest are ignored.

## What the model added

`spec/witness.pml` lets etcd return to any earlier state, unnoticed, beside a stale writer. Each row is a mutation.

| Counterexample | Rule |
|---|---|
| A stalled witness completes an append after its listing | Pending appends count as stored. |
| The witness's disk works again, and accepts a stale writer together with the third member | Its server saves the membership outside the disk. |
| etcd returns to the time of the copy. Both replaced members return, and are a quorum | The third member becomes absent first. |
| The stale writer has a higher version from the lost history, so the witness accepts it | The version skips 1,024. |
| The lost history has skipped too, for another survivor, before the witness learned that | It skips twice. A second skip needs the witness to have seen the first. |

The last two were wrong guesses: the first version of the design had no skip, and the second had one. The first also had both servers write a new history token. With the skips, the model
found no use for that, and it was deleted.

Each skip repeats the proof, the copy and the comparison. Those copies find nothing to fetch.

## What remains

- A lost history with over 1,024 changes of one column that the witness has not seen. A rebuild of the metadata makes the same assumption, with 65,536.
- An old image of the witness, a stale survivor and an undetected rollback together were [fixed later](bugs/N1116-old-image-as-witness.md).
- The model has no ordinary copy. If one had replaced both the survivor and the witness in the lost history before either learned of it, they are a quorum for any recovery as well.
- A server that restarts with a dead disk has no index, and is no witness.
