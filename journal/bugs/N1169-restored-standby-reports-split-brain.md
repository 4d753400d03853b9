# N1169: A restored standby reported a split brain for good

**Found by:** An independent tester (a model).

**Symptom:** A standby whose site had restored a record from its time as the primary worked, but kept reporting `mirror_split_brain`.

**Cause:** The first round set the flag, and the repair of the role did not clear it.

**Fix:** Every transition to a standby clears the flag, and so does each commit.

**Cost:** None.

**Tests:** `RepairedRoleEndsTheSplitBrain` in `tests/simulation/scenarios/mirror_test.cc`.
