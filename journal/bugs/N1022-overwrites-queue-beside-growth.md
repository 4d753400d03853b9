# N1022: Overwrites queued for seconds while new data waited (narrowed)

**Found by:** The developers (models), on real processes beyond 90% live data.

**Symptom:** Four volumes that were offered 1,200 overwrites/s stored 960 to 1,075, and their longest write took 3.7 s.

**Cause:** New data took every peak of the free space, so the disks never left their reserve. There the cleaners copy through the agent, with a checkpoint for each victim.

**Fix:** [A margin that new data leaves to overwrites](../space-ledger.md#a-margin-for-overwrites).

**Not fixed:** If the other volumes are idle while the disks fill, no margin exists, and live data reaches 94% of the raw space. Overwrites then copy 16 to 20 times their size, and those volumes stored 380 to 480 per second.

**Tried:** [A limit that the controller enforces](../growth-limit.md) held the offered rate on real processes. It is reverted, because nine scenarios on full disks fail with it.

**Cost:** Busy volumes have up to 1/64 of the disks less for garbage. At 85% live data, one run each appended 5.5 bytes per written byte with and without the margin.

**Test:** `SpacePolicyTest.WaitingGrowthLeavesABusyVolumeSpaceOutsideTheReserve` and `SpaceLedgerTest.OverwritesHaveAMarginOnlyWhileCleaningIsExpensive`.
