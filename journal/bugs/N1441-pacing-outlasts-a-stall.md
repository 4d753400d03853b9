# N1441: Pacing continued long after a short stall

**Found by:** A developer (a model), on separate machines whose entries take 10 to 30 ms and whose hosts stall for 50 to 300 ms at times.

**Symptom:** Without an overload, a volume that began to write 15 MB/s fell behind by 1.8 s and 0.67 s in 2 of 28 bursts, with the reason `log_backlog`.
With a6a2dc52, the longest wait in 24 bursts was 0.11 s. In the simulator, a stall of 0.3 s at the start of such a burst delayed writes by up to 0.83 s.

**Cause:** A volume that has stored little counts a stall as busy time, so its rate is a few MB/s, and the disks' mean is that of light volumes.
The stall also became the peak latency, which decays with a time constant of 0.5 s. So the small window was spread over up to 0.3 s while entries were fast again.

**Fix:** If the first entry after an empty log takes less than a quarter of the peak latency, it replaces the peak. A fast entry within a backlog does not.

| Longest write after a stall of 0.3 s of the agent's link, simulated | Before | After |
|---|---|---|
| Round trips of 10 to 20 ms, 16 light volumes on 16 agents (the test) | 0.48 s | 0.36 s |
| The same, with all volumes on one agent | 0.60 s | 0.43 s |
| Round trips of 10 to 40 ms, 16 volumes of 0.4 MB/s on two agents | 0.77 s | 0.58 s |
| The same round trips, 80 light volumes on 80 agents, relayed | 0.83 s | 0.50 s |

**What failed:** Halving the peak at every fast entry, or halving the busy time too, gave no consistent further gain.

**What remains:** The 1.8 s were not reproduced, and the fix has not run on separate machines. The stall still lowers the measured rates, and so the window and the credit,
which then limit how fast the writer catches up. Entries that follow a stall can also be slow, which postpones the reset.

Seed 14410092 of `--only-slow-disks` (100 volumes of one agent on three disks of 6 MB/s) has a lag of 2.02 s, the same with and without this fix. Its cause was not traced.

**Cost:** Under overload, a volume whose log empties can be paced less until its next slow entry. Ten draws of `FleetOverloadTest` and 36 of `OverloadPacingTest` kept their enforced limits,
and had four misses of K63's goals both before and after.

**Test:** `StallRecoveryTest` (3 of its 24 cases fail without the fix) and `DrainMeterTest.StopsPacingALightWriterAtTheFirstFastEntryAfterAStall`.
