# N411: Health was `ok` while a read or flush waited for an expired lease

**Found by:** An independent tester (a model), operator part.

**Symptom:** An agent reached no storage server, and its guest's read or `durable` flush waited for 30 s. `firn status` reported `ok`.

**Cause:** Only a request that waited for its admission set `backpressure_reason`. A read needs no admission, and the flush was admitted before the lease expired.

**Fix:** The status also has `lease_expired` if a request is in progress or data is undurable, and the lease has been expired for 1 s. That second starts when the column
monitor finds the expiry. The age of the expiry itself would raise an error after each pause of the agent, before its first heartbeat is answered.

**Cost:** None. An idle volume without undurable data is not reported, because nothing waits.

**Test:** `PartialPartitionTest.HealthReportsAnExpiredLeaseThatBlocksAReadOrUndurableData`. `ExpiredLeaseIsNotReportedAfterAPauseOrForAnIdleVolume` checks for false errors.
