# N701: A slow member of three delays acknowledged writes when it rejoins

**Symptom:** Durability lags of up to 2.65 s with real processes, and above 2 s in some seeds of `SlowLinkTest`. [N420](N420-slow-link-of-three-servers.md) has the first fix.

Traces of every append showed four causes. Only the first was expected: the failing seeds had a backlog of just 1 to 2 MB.

| Cause | Fix | Effect |
|---|---|---|
| The backlog had the credit of the two fast members | A column with two members also takes credit from an absent one that can rejoin | With the next fix, the longest lag in 32 seeds of `SlowThirdServerTest` fell from 1.85 to 1.28 s |
| An entry whose copies had failed waited behind all later entries, for 1.3 s in one trace | Log entries wait in the order of their indexes | With the first fix, 2 of 80 seeds of `SlowLinkTest` still failed |
| After eight deadlines, an entry was redirected to a column with the same slow server, which nearly doubled the bytes on its link | A copy that makes progress is redirected to a column with a queue only after 1 s | 2 of 130 still failed |
| Repair copies took 70% of the link, but a joining member was dropped only if it was joining in every column | It is also dropped if all columns wait for its server | 0 of the same 130; the longest lag was 1.98 s, and the next 1.68 s |

With real processes, two or eight agents and one disk of 5 to 15 MB/s, the longest lag was 0.5 to 0.8 s in four runs with the first three fixes.

**Rejected:** The controller could wait for the writer's consent before a rejoin. That needs a protocol change, and a bound on the backlog in the meantime anyway.
Counting every stalled member failed `UnpacedWriteTest`: the pause of one server then delayed writes by 41 ms. So a member that has been silent
since it was last fast can still rejoin behind a large backlog, and is dropped again after 0.6 s.

**What remains:** A link has no priority for appends over repair copies, which have up to 4 MiB in flight per column. At 3.75 MB/s that leaves little margin.

**Cost:** While a member is absent but up, bursts and stalls of the other two are hidden only as far as its credit goes. In the 32 seeds above, the mean write rate fell from 55 to 48 MB/s.

**Test:** `AbsentMemberCreditTest`, `SlowRelayFollowerTest` and `SlowThirdServerTest`. `FIRN_SLOW_MEMBER_SEED_COUNT` selects more seeds.

## Windows that other agents keep small

Seed 4109019100 had a lag of 2.72 s with five agents on four equal disks. One agent took 3.6 MB of credit at 7 MB/s. It then kept only 0.5 MB in flight, while others had 3.5 MB
at the same latency of 0.45 s, and its rate fell to 1.2 MB/s. Old credited entries passed the windows only if another volume *of the same thread* competed. Now they also do if a disk
names another holder of credit, and the seed has 1.52 s. `SharedWindowTest` failed with 2 of 60 seeds before, and with none after. The unequal shares themselves remain (K63).

## With the pace per share

[The pacer](../fair-pacing.md) keeps the backlog at about 0.3 s, and 50 seeds of `SlowThirdServerTest` and `SlowRelayFollowerTest` passed. Credit is still not bound to the columns of an entry.
Splitting the first entries so that they spread like their credit [gained little](N1440-many-agents-burst-on-slowed-disks.md). No priority for appends on a link was tried.

Seed 14410092 of `--only-slow-disks` had a lag of 2.02 s: one of 800 fresh seeds. Its disks rose to 165 ms per operation at the start of the burst. With [fewer serial operations](N1102-burst-after-idle-slowdown.md) it has 1.14 s,
and the longest lag of 200 other seeds fell from 1.94 to 1.49 s. The test is `simulate_risen_latency`.
