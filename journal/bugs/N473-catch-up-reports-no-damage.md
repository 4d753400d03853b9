# N473: A catch-up without a valid source no longer reported the damage

**Found by:** An independent tester (a model), review of the fixes of N427 and N428.

**Symptom:** A checkpointed block was damaged on two members, and the third returned as an older image. Health was `ok` until a read or a scrub met the block.

**Cause:** A regression of [N428](N428-catch-up-hides-damage.md). The catch-up reports the required blocks that are not stored, and that fix counts them as stored.

**Fix:** `add_corrupt_blocks` records the damage first, for the copy and the catch-up alike.

**Cost:** None.

**Test:** `test_old_image_reports_a_block_that_no_other_member_can_read`.
