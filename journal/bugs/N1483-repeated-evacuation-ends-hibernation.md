# N1483: A failed and repeated evacuation costs a hibernated VM its memory

**Status:** open. The refusal is safe, and the disk is intact.

**Found by:** an independent tester (a model), who tried to break the fix of N1374.

**How it showed:** The evacuation of a stopped agent failed while three of four servers were down. After its repetition, the plugin refused to resume a hibernated VM.

**Cause:** `abandon_claim` restores the replaced attachment as lost, and leaves the lease wait pending. The next claim then records a change of content. No fix has been tried.

**Test:** `OwnershipTest.StoppedAttachmentStaysRestorableAfterAnAbandonedClaim`, an expected failure.
