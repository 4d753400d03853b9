# N385: An exited reader of a migration's destination makes another volume count as unsaved (open)

**Found by:** An independent tester (a model), review of the fixes of N364 to N367.

**Symptom:** `qemu-img compare` read `data` and the pending destination of another volume, and exited. A guest opened `data`, and had not yet written. `closed_volume_flushes` was `unsaved`,
the agent's stop took 8 s instead of 0.1 s, and after a reboot `data` was `lost` instead of `detached`. A plain attach worked. By the code, a restore of that guest is refused meanwhile.

**Cause:** A regression of the fixes of N364 and N365. Every connection to a destination adds an `early_flush` marker, which stays after the close. The guest's connection no longer releases that reader, and the stop waits for its marker.

**Fix:** None. Proposed, but not built for lack of time: in `release_early_flush_markers`, also set `is_releasing_` if `source_` is set and a client with the marker has no connection and cannot reconnect. The source's flushes would then wait for durability until the migration ends.
The fixes of N364 and N365 stay, because the older bugs broke the order of writes, whereas this one loses nothing.

**Cost:** None.

**Test:** `test_exited_reader_of_a_destination_prevents_no_orderly_stop`, an expected failure.
