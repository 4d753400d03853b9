# N1483: A failed and repeated evacuation cost a hibernated VM its memory

**Found by:** an independent tester (a model), who tried to break the fix of N1374.

**How it showed:** The evacuation of a stopped agent failed while three of four servers were down. After its repetition, the plugin refused to resume a hibernated VM.

**Cause:** `abandon_claim` restores the replaced attachment as lost, and leaves the lease wait pending. The next claim then recorded a change of content.

**Fix:** A claim records none if the lost attachment had stopped and is still marked as restorable. An evacuation whose agent crashes still costs the memory.

**Cost:** None.

**Test:** `OwnershipTest.StoppedAttachmentStaysRestorableAfterAnAbandonedClaim`.
