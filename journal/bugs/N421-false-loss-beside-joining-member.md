# N421: A recovery reported a loss although a joining member had the entry

**Found by:** An independent tester (a model), review of the fix of N388.

**Symptom:** The last log entry was damaged on every active member and whole on a joining one, from which they could not fetch it within 4 s. The attach failed with `data_loss`.

**Cause:** A regression of [N388](N388-joining-member-hides-damage.md). Damage at the end of every authoritative listing counted as a lacking record, even if another listing had that record.

**Fix:** Where a member gives the end of its damage ([N389](N389-early-damage-hides-last-entry.md)), only damage beyond the records of all listings counts.

**Cost:** None. Servers of earlier releases give no position, so there the attach fails until the repair has ended.

**Test:** `test_recovery_uses_a_log_entry_that_only_a_joining_member_has_whole`.
