# N389: An unreadable record hid the loss of the last log entry of its extent

**Found by:** An independent tester (a model), operator part.

**Symptom:** A record before the checkpoint and the last log entry were in one extent, and neither had a valid copy. An attach served the content before that entry, and a salvage reported no loss of it.

**Cause:** A listing had one flag per extent for damage. Recovery inferred that the damage lay at the end only if the valid records had no gap and reached the checkpoint.

**Fix:** The reply to `ListTail` also gives the end of each extent's last damaged block. A record may be lacking if that lies beyond the checkpoint and all listed records on every authoritative member ([N388](N388-joining-member-hides-damage.md)).

**Cost:** An added RPC field. The earlier rule applies to servers of earlier releases.

**Test:** `test_unreadable_record_before_the_checkpoint_hides_no_loss_after_it`. Its first two cases fail without the fix; the others check that old damage alone reports no loss.
