# N321: flushes of idle volumes took the reserve of a full cluster

Found by an independent tester (a model), core part.

**Symptom.** On a full cluster, 30 clones each received one flush and no write. The 19th flush got no reply, nor did a trim that would have ended the shortage.

**Cause.** A flush closes an epoch, which must become durable. Its log entry opened an extent, in the part of the reserve that trims need.

**Fix.** On full disks, if an entry has only flushes and directly follows the committed position, the checkpointer commits the same directory with the position after that entry, and the entry is not written. A root is in the disks' journals and needs no slot. No format changes.

**Cost.** Such a flush writes a root to up to three columns. One that arrives during a checkpoint still uses the log.

**Test.** `FullClusterAttachTest.FlushesWithoutWritesTakeNoSpaceAndTheirEpochsAreRecovered`.

The first version committed one root per flush, serially. An independent tester (a model) showed that 200 flushes per second then kept a later write unsaved for up to 18 s.
One root now saves all queued flushes. `FrequentFlushesWithoutWritesDoNotQueue` tests that.
