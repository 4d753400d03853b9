# N385: An exited reader of a migration's destination makes another volume count as unsaved

**Found by:** An independent tester (a model), review of the fixes of N364 to N367.

**Symptom:** `qemu-img compare` read `data` and the pending destination of another volume, and exited. A guest opened `data`, and had not yet written. `closed_volume_flushes` was `unsaved`,
the agent's stop took 8 s instead of 0.1 s, and after a reboot `data` was `lost` instead of `detached`. A plain attach worked. By the code, a restore of that guest is refused meanwhile.

**Cause:** A regression of the fixes of N364 and N365. Every connection to a destination adds an `early_flush` marker, which stays after the close. The guest's connection no longer releases that reader, and the stop waits for its marker.

**Fix:** The reader's departure from `data` adds a [barrier](N300-restore-with-unsaved-writes.md), so the destination asks the source to save its writes, and removes the marker.
An agent that stops does the same for each incoming attachment with clients, because a closed destination cannot react to a barrier.

**Cost:** The source's flushes then wait for durability until the migration ends. If the source does not answer, the stop takes 1 s longer, and the marker stays.

**Test:** `test_exited_reader_of_a_destination_prevents_no_orderly_stop` and `CrossVolumeTest.ExitedReaderOfADestinationLeavesNoUnsavedFlush`.
