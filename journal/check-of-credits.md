# An independent check of credits

A model that wrote none of the code tested [credits](credits.md) with real processes on one loaded 32-core host, with TLS and relayed replication, through NBD and vhost-user-blk.
The client recorded every request and reply, checked every read, and matched each recovered volume against that record.
"Draft" is two builds from shortly before `5f32032`; "fix" is the candidate that became `de8d6e8`.

## Promises and results

| Promise | Result |
|---|---|
| P1, P2, P4, P5, P6 | No violation |
| P3: at most 256 MB | The largest loss in a burst was 86 MB |
| On slow but working disks, no lost write is older than 2 s | **Not always**: see the findings. On `5f32032`, with 2 to 100 volumes, the oldest lost write had 0.96 s, but the lag exceeded 2 s in 2 of 32 bursts. With 24 volumes on disks of 10 MB/s it had 0.7 s, against 11.5 s on `77667fd` |
| On healthy disks, a burst from idle is acknowledged at once | Draft, 5 ms disks: no late acknowledgement, also after 150 and 195 s of idleness. The longest wait was 58 ms |
| A stalled disk does not stop writes | Draft: the longest wait was 29 ms with a stalled disk, a paused server or a restarted one, and 0.8 s with one disk of 400 ms. After all disks had been stalled or slow, the former rate was back 3 s after their recovery |
| Rolling upgrade | Old servers or old agents (`77667fd`) kept exact prefixes. With either, lost writes were up to 3 s old on slow disks |
| No gross regression | Fix against `77667fd`, four alternations: 5,067 to 5,814 commits/s against 5,004 to 5,800; 11,078 to 12,772 writes/s against 11,288 to 12,698. Under heavier host load, `5f32032` had 22% fewer commits in three alternations |

| Run | Build | Requests | Faults |
|---|---|---|---|
| Bursts of 1 to 100 volumes on 1 to 8 agents; some or all disks at 1 to 50 MB/s or 100 to 400 ms | Draft; `5f32032`; fix | 452,305; 288,176; 393,748 | 58; 32; 9 power losses of all agents and servers |
| Soak, NBD, 300 s | `5f32032` | 1,444,379 | 112 |
| Soak, vhost-user-blk, 200 s | `5f32032` | 228,661 | 84 |
| Soak of 18 guests with 42 volumes, with an upgrade, 150 s | `5f32032` | 63,105 | 65 |
| Soak, NBD, three servers, 135 s | Fix | 935,062 | 32 |

The last soak ended at a check of the epoch count, which was 6 above the expected one. The checker omits the last flushes of all connections but the first.
With that workload the excess reached 8 on `77667fd` with four connections, and was never positive on the fix with one.

## Findings

| Id | Finding | State |
|---|---|---|
| N700 | The first burst on idle disks of 1 MB/s lost writes that were 3.1 s old. At 3 MB/s the lag was 1.9 to 2.1 s | Open, in the known issues |
| N701 | With three servers and one disk of 5 to 10 MB/s, lost writes were up to 4.8 s old, and writes waited as long. `77667fd` has it too. [The cause](bugs/N420-slow-link-of-three-servers.md) is the slow member's rejoin | Partly fixed: the lag was 2.5 to 2.65 s in 3 of 9 bursts. In the known issues |
| N702 | 3 s after all disks had slowed to 150 to 400 ms per operation, a burst had a lag of up to 3.0 s. After 15 s, at 200 and 400 ms, it had none | A case of N700: an idle disk is measured every 5 s |
| N703 | With 8 volumes, 60% reads, and disks that had taken 150 ms for 6 s, the lag was 2.46 s. After 12 s it was at most 1.54 s in four runs | Open; seen once, and perhaps the same as N702 |

With 24 volumes that overload disks of 10 MB/s, single writes waited for 11 to 16 s, and for 13 s on `77667fd`. The slowest volume completed about a third as many writes as on that release.
Slow links, separate machines and real guests were not tested.
