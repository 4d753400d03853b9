# N381: A cancelled destination hid a lost flush

**Found by:** An independent tester (a model), review of the fix of N366.

**Symptom:** A guest flushed a volume on a migration's destination, and the source's host failed. The operator detached that destination by force. The guest then migrated with its other volume and wrote to it.

**Cause:** Since the fix of N366, the cancelled attachment does not count as ended while its source is attached. Its `connection` markers stayed, so the volume counted as open.

**Fix:** The cancellation removes those markers.

**Cost:** None.

**Test:** `CrossVolumeTest.DestinationThatIsDetachedByForceCountsAsClosed`.
