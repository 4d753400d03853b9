# N420: With three servers, one slow link stops writes repeatedly

**Found by:** An independent tester (a model), core part.

**Symptom:** One server's link fell to 30 Mbit/s under writes of 15 MB/s. Writes stopped for 2 to 6 s, several times in 90 s, and stayed unsaved for 3.9 to 6.5 s. With 2 Mbit/s outbound and
reads, it was 7.9 s. A dead link cost 0.1 s, and with four servers the longest request took 0.2 s. 5078e2d behaves alike. No saved data is lost.

**Cause:** Only silence makes a member absent, and each slow reply ends the silence. With three servers, no column avoids that member.
Once it is absent, the controller rejoins it, and its copy shares the link with the appends.

**Fix:** [Credits](../credits.md) bound the lag. A server is marked absent if it is the only member above 100 ms in every column with three members, and for 0.5 s it is busy while the others are
idle three quarters of the time. Latency alone would also drop a server that is 10% slower than its peers, because the slowest has the whole queue. The controller's delay before a rejoin doubles up to 30 s.
A relay that keeps its followers waiting is avoided; otherwise all members look equally slow.

**What failed:** While no whole column avoided it, a disk also counted as failed if its longest wait was above a limit and three times that of every other server.
The table has the longest durability lag in 30 simulated seconds, with two disks per server and one seed.

| Inbound rate | Replication | Unchanged | Limit of 1 s | Limit of 0.4 s |
|---|---|---|---|---|
| 30 Mbit/s | Relay | 3.6 s | 3.6 s | 4.2 s |
| 30 Mbit/s | Fan-out | 1.3 s | 1.3 s | 1.3 s |
| 8 Mbit/s | Relay | 0.7 s | 1.9 s | 1.1 s |
| 8 Mbit/s | Fan-out | 12.6 s | 4.0 s | 0.4 s |

The rule helps at 8 Mbit/s, where it also restores the write rate, but not in the reported case. Probably the windows keep each request short there, and the backlog waits in the agent.

**N701, found by an independent tester (a model):** The credit that two fast members had granted had to pass through the slow one once it rejoined, and lost writes were 4.8 s old.
A joining member that has the oldest request of every column is now dropped when the credited backlog is 0.6 s old. With one disk at 10 MB/s, the lag was then 1.2 s with two agents and 1.9 s with eight, in one run each.
`SlowRejoinTest` covers it. Under sustained overload this can repeatedly interrupt a copy. One of 12 seeds of `SlowLinkTest` still reached 2.4 s, and 2.6 s was seen before this change. The tester then measured 2.5 to 2.65 s in 3 of 8 runs. [N701](N701-slow-member-rejoins.md) has the later fix.

**Cost:** New data has two copies while the member is absent. With several agents, the peers must be idle for proportionally longer, so the member may stay; writes are then slow, but within the age limit.

**Test:** `SlowLinkTest`, `BottleneckTest` and `SimilarPeersTest`.
