# Credits: acknowledge early only what the disks can store in time

Each volume could start with 8 MB of undurable data, whatever its disks could do, and nothing bounded the sum. With 100 volumes bursting, a host failure
lost flushes that were 7.3 s old ([K52](bugs/K52-lag-on-slow-disks.md)). The age limit only stopped *new* acknowledgements.

## Design

| Part | Job |
|---|---|
| `ThroughputMeter` | Stored bytes per busy time, times 0.8 s. At most eight times the recent bytes; without those, an assumed amount that slow appends lower |
| `CreditLedger` | One meter per disk, divided equally among the agent threads that it has heard from in 30 s |
| `CreditAccount` | A thread's credit at one disk: the lower of the grant and its own meter, which includes the network. One more account covers its link |
| `WriteCredit` | What a volume holds, taken from its columns in turn. Most writes compare two numbers, which a separate acknowledgement stage can do too |
| `SpaceAdmission` | The space grants, unchanged. A later allocator can replace it by lowering `CreditGrant::bytes` |

Shares are equal because windows give equal rates to threads: an agent with a larger share could not drain it once the others start. A grant is not
withheld until the earlier holders have returned theirs, because a dead agent would then keep its successor waiting for 30 s. So for a few seconds after *n* agents attach, the
grants can add up to ln *n* + 1 times the budget.

Options that were not built: measuring only in the agent cannot divide the assumed amount among agents. Dividing it by the volumes on a disk gives a burst
beside 100 idle volumes 20 KiB. Acknowledging a sent entry later, when credit arrives, leaves that entry without priority.

## What failed

Figures are from the simulator. "Failures" count seeds of `SlowDiskRun` with a lag above 2 s; the draws changed slightly between the rows.

| Version | Failures | Longest lag | Finding |
|---|---|---|---|
| Credits; priority at the disk after 0.2 s; first claim on the windows | 14 of 80 | 6.0 s | Three had a sudden latency of 0.3 to 0.7 s, which no writer can foresee. The volume that starts first takes most of the credit, and then gets 1% of the rate |
| Old credited entries pass the windows | 7 of 80 | 2.4 s | Disks that serve credited appends look stalled to the others, so entries waited for a usable column |
| They may also go to a stalled column | 3 of 120 | 3.8 s | But they flooded a slow link: `SlowLinkTest` had 8.5 s. Passing now requires a competing volume |
| Redirected copies have no priority | 7 of 100 | 5.6 s | Priority inversion: an append is stored after the earlier ones of its extent |
| A credited append passes its priority to its volume's queued operations; horizon of 1 s | 4 to 6 of 100 | 2.3 s | No outliers, but no margin |
| Horizon of 0.8 s, and a smaller pacing target at low rates | 1 of 100 | 2.2 s | The first burst on disks of 3 MB/s. The seeds now draw at least 5 MB/s |

- No credit above an append latency of 350 ms: a queue on the agent's link reaches that, and writes paused for 0.5 s. The disk now judges by its device's least latency.
- With 100 volumes on real processes, entries without credit waited for 15 s behind those that passed the windows. Now such a wait of 0.5 s stops the thread's credit: 4.2 s, with a lag of 1.1 s.
- A horizon of 0.75 s, or of 0.85 to 0.9 s with later passing, failed `OverloadPacingTest` or the test with 100 volumes. The range that passes both is narrow, because the pacer, the windows
  and the credits still decide separately. Deriving the pace from the credit should remove that.
- The wait at the onset of an overload was 50 ms, give or take 4, for any assumed amount from 1.5 to 2.5 MiB. It depended on the first entry, which had grown to 1 MiB in the delay for light loads.

## Credit only for a shown rate (N700)

An idle disk assumed 2 MiB, which takes 2 s at 1 MB/s, and it noticed a slowdown only after 5 s. Now it starts with no credit, and measures itself when it opens and every second
while an agent holds credit. Appends that show the full credit, or keep the device busy, replace the measurement. An idle volume hears from one column per second, so the median
of its last three grants limits older ones. The seeds draw disks from 1 MB/s again, with 3 s of notice instead of 13 s; 60 fresh ones passed. A slowdown less than 3 s before a burst stays a stated limit.

## Costs

- An idle disk with an attached volume writes 4 KiB per second, which is 0.35 GB per day.
- A burst from idle has 2 MiB per disk for its first round trip, divided by the agent threads, and 12 MiB per thread. A volume had 8 MB.
- A stall of all disks under a sustained load is hidden for about 0.5 s instead of up to 2 s.
- Disks that take over 250 ms per operation make every write wait.

## The main job

Three alternating runs of 8 s on a quiet Zen 3 VM, with 69% live data, TLS, relay and vhost-user-blk. They show no cost of this and the other fixes since `77667fd`.

| Writes/s | `77667fd` | With credits |
|---|---|---|
| 30,000 offered | 25,100 to 26,200 | 26,200 to 26,900 |
| The same while a server pauses and another dies | 21,700 to 24,000 | 22,700 to 24,200 |
| Saturated | 25,100 to 27,500 | 26,600 to 27,500 |

## The measurements and the wear target

With the measurements, a lone commit of 16 KiB per second on 128 disks [writes 61 times its size](checkpoint-cost.md#with-chunks-and-credits), against a target of 6. They do not depend on the commits, and were left as they are. Judged on paper:

| Option | Why not |
|---|---|
| Measure only the three disks that an idle volume asks each second | The others still check their writes every 5 s, which alone is 6.4 times that commit. And their grants would be older than the 3 s in which a slowdown is noticed |
| Measure with reads | A device whose writes slow down, as at the end of its cache, still reads fast |
| Let the credit of an idle disk lapse | The first burst waits for the disks |

No design that measures writes meets the target at long intervals: one block on three disks every 3 s is 15 times one commit per minute.
