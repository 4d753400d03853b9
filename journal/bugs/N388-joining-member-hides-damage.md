# N388: Beside a joining member, a recovery dropped a damaged log entry silently

**Found by:** An independent tester (a model), operator part.

**Symptom:** A saved write was the last log entry when its host failed, and each active copy had a damaged block. While a drain or repair added a member, an attach or a salvage succeeded with the old content. With a later entry, the attach failed with `data_loss` although each block had a valid copy.

**Cause:** Both rules for damaged tails, the merge of [N261](N261-different-bad-blocks.md) and the report of a loss, required damage in every listing. A joining member that has not copied the extent reports none. So does a restarted member that has not caught up.

**Fix:** Both rules consider only the members on which the quorum rests: the complete active ones if two answered, and otherwise all active ones. The other listings still add records, and the merge also fetches from those members.

**Cost:** If two complete members have a damaged entry and only a third has it whole, the recovery takes up to 4 s more to repair them. The fix caused [N421](N421-false-loss-beside-joining-member.md).

**Test:** `test_joining_member_hides_no_damage_of_the_last_log_entry`. Both cases fail without the fix. No test covers the restarted member.
