# N365: An orderly reboot made a saved guest restorable although its flush was lost

**Found by:** An independent tester (a model), review of the fixes of N220, N300 and N318.

**Symptom:** A guest flushed `log` while its disks stalled, unplugged it, and was saved. The host rebooted, which lost the flush. The guest was restored, and wrote to `data`.

**Cause:** The agent recorded `data` as stopped unless those flushes were lost already.

**Fix:** It records that only once they are saved. It reads the markers again after the drain, because the stop itself usually saves them.

**Cost:** With such an unsaved flush, a stop takes up to 8 s longer, and after a reboot `data` appears as lost although it saved everything.

**Test:** `CrossVolumeTest.RebootThatLosesTheFlushOfTheLastClientPreventsARestore`. `RebootThatSavesTheFlushOfTheLastClientPreventsNoRestore` covers the healthy stop.
