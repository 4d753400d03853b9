# N426: A rebuild waits for a working disk that a creation never reached

**Found by:** A developer (a model), with simulator seed 4100012688 of 3bc7c36.

**Symptom:** Every rebuild deferred `clone1` with `1 columns have a member that does not respond or lacks the column`, although each disk responded or was declared lost. The rebuild stayed incomplete, which refuses creations. The other volumes were restored. No data is at risk.

**Cause:** The members of a new volume are active before they have their columns. The controller replaced two members of the unfinished clone. The remaining one stored that membership, one replacement never received the column, and the other was lost. Then etcd was rolled back. `has_quorum` finds one holder and one active member that lacks the column, and requires two holders. It lists the second disk as required, and only two such members would make the error suggest `--discard`. Neither a clone nor a replacement is needed: one interrupted creation, one lost disk and a lost store suffice.

**Fix:** `required_disks` has only silent disks. The reason of the deferral names the working disk that lacks the column, and suggests `--discard`. The volume is still deferred. Accepting one holder with a `Creating` label was considered and not implemented. The disks look the same if the holder is stale, the second member dropped the column after a move, and the disks with the written data are lost. The controller would then finish the creation, and serve an empty volume instead of reporting the loss. The operator knows whether the creation ever succeeded. If it did not, `firn metadata rebuild --discard ID` completes the rebuild. The simulator's operator discards only deleted volumes, so such a seed still fails.

**Test:** `InterruptedCreationTest.RebuildDoesNotWaitForARespondingMember`. `DiscardCompletesTheRebuild` tests the remedy.
