# N380: A discarded clone kept its parent's space

**Found by:** A developer (a model), with simulator seed 3300000684.

**Symptom:** etcd was rolled back during the creation of a clone, and the rebuild discarded it. Its parent later kept the data of the deleted snapshot.

**Cause:** A discard requests no reclaim of the parent. At the next one, the tombstone had been archived, and the reclaimer looked only for tombstones. With default settings that takes 10,000 later deletions.

**Fix:** The reclaimer also accepts an archived id.

**Cost:** One more read of etcd for a clone without a record or tombstone.

**Test:** `ArchivedCloneTest.IsReleasedByTheNextReclaimOfItsParent`.
