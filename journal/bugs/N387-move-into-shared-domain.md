# N387: A move ended with two active members on one server

**Found by:** A developer (a model), with seed 3400016463 of 20,000 fresh simulator seeds. It was not shown on real processes.

**Symptom:** A drain moved a column between two disks of one server. Meanwhile the operator moved the disk of another member into that server. The promotion removed that disk instead of the source, so the source and the target were both active there.

**Cause:** The planner assumed that a move's target shares its failure domain with at most one active member, as at the move's start. The column already had two members on that server before the promotion, so it was no worse afterwards, but the copy was useless.

**Fix:** `would_share_domain` decides both the promotion and the abort: a joining member is dropped if its domain would keep another active member. The controller then separates the two as usual.

**Cost:** That move starts again with another target.

**Test:** `MembershipPlanTest.AbortsAMoveIntoADomainWithTwoActiveMembers`. It and the seed fail without the fix.
