# N1030: a rebuild on a well-filled cluster halved guests' write rate (open)

**Found by** a developer (a model), in a simulation of `t2-full-rebuild`. No data was lost.

**How it showed.** At 30,000 writes/s, a queue of 0.7 s formed while a server was rebuilt.

**Cause.** Disks stated no free space for copies that were progressing, which slows all writes. The victims of one saturated disk also held every batch of the cleaner.

**Fix.** A copy slows writes only when it is behind its schedule, and urgent cleaning avoids columns with a queue. [The journal](../rebuild-pacing.md) has the gains, the costs and the remaining delay.

**On real processes the delay remains.** Alternating runs show [a gain](../rebuild-pacing.md), but the p99.9 is still 130 ms to 1 s.

**Tests.** `RepairTest.WaitingCopyStatesNoFreeSpaceOnlyWhenItIsBehindItsSchedule` and `CleanerBacklogTest.VictimsOfASaturatedDiskDoNotDelayThoseOfOtherColumns`.

**Draws:** `VictimsOfASaturatedDiskDoNotDelayThoseOfOtherColumns` fails with `FIRN_SCENARIO_SEED` 950011 and 950020. The cleaner then compacts 4.4 MiB instead of over 6, as it did before the change, and the recovery check passes. The cause is not traced.

**Second attempt.** [Five further causes](../cleaner-concurrency.md) are removed. Three runs on Zen 3 have a longest write of 21, 522 and 1,063 ms, so the target of 10 ms is still missed.
Tests: `CleaningModeTest.ColumnWithAJoiningMemberIsCleanedOnServers`, `CleanerBacklogTest.ScarceSpaceIsFreedInProportionToFastWrites`, `CompactionTest.JoiningMember*`,
`DiskSchedulerTest.CleaningGetsAFullShareWhileSpaceIsShort` and `DiskSchedulerTest.RepairDoesNotSplitTheWritesOfASoleVolumeThatCleans`.
