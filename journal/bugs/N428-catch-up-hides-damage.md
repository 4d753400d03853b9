# N428: A member that caught up from damaged copies hid the loss of the last write

**Found by:** An independent tester (a model), review of the fixes of N389 and N422, from a lead of another.

**Symptom:** The same block of the last saved write was damaged on two members. The third returned as an older image, or restarted with the same damage within 2 s of the write. After a host failure, an attach served the earlier content, and a salvage reported no loss.

**Cause:** The comparison ignored blocks that no source could read, and the member became complete without them. Recovery took its lack of the record, without damage, as proof that the write was never saved.

**Fix:** As a copy already did, the comparison counts such a block as stored, and so as corrupt, if all other active members list it and there are at least two. With one source it does not, because damage to one copy of an unsaved write would then fail the attach.

**Cost:** One more listing in a comparison that meets a block without a valid source.

**Test:** `test_old_image_hides_no_damage_of_the_last_log_entry`.
