# N475: A former leader dropped the replicas of the next widening

**Found by:** An independent tester (a model), check after the last fix.

**Symptom:** The leader paused while it dropped the replicas of an undone widening. Its successor created the columns again. The former leader resumed, and dropped all three new replicas of a column, which were still empty. The volume became unavailable.

**Cause:** A regression of [N273](N273-orphan-columns-block-widening.md). That drop carries the generation of the old replica, which is above the generation 0 of a new one, so the disk took it for the newer state.

**Fix:** A disk refuses a drop that names no members, and is no deletion, if its replica has a lower generation. It already rejected one for a higher generation.

**Cost:** None. Servers of earlier releases lack the check, so the race remains while one of them holds such a replica.

**Test:** `RequestTest.DropWithoutMembersAppliesOnlyToItsOwnGeneration`.
