# N1680: Detached volumes keep the write pool of a full cluster (open)

**Found by:** an independent tester (a model), who tried to break the fix of N1620.

**How it showed:** On a full cluster, 40 volumes with a snapshot each overwrote 4 MiB of newer data, and were detached. A neighbour without snapshots then waited for over 80 s with an overwrite.
Before admission by net growth, those 40 guests waited instead, and the neighbour did not.

**Cause,** from reading: The overwrites are admitted because a sweep will return their space. A detach neither waits for that sweep nor records that it is due.

**Fix, not tried:** Set `sweep_due` in the last checkpoint, and request a reclaim at the detach.

**Test:** None yet.
