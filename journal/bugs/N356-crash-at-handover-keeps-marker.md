# N356: A crash at one handover blocked the guest's other volume

**Found by:** An independent tester (a model), clients part.

**Symptom:** The source's agent was killed after etcd had recorded the handover of one volume. The destination's first write to a second volume then waited until its source was detached.

**Cause:** The `early_flush` markers were removed only after the transfer, and the next agent process took them for lost flushes.

**Fix:** The source removes them once it has paused and saved everything. Flushes that are queued then wait for the disks, in case the migration is cancelled.
Only a flush that the source receives between that moment and the crash creates a marker again, and a paused guest sends none.

**Cost:** None.

**Test:** `CrossVolumeTest.SecondVolumeMigratesAfterACrashAtTheHandoverOfTheFirst`.
