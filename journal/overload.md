# Even delays under overload (K63)

With limited disks, 44 of 60 draws of `OverloadPacingTest` missed a limit: a write of 50 ms, a lag of 1 s, shares within 20%, or 95% of the capacity. Writes paused for up to 0.8 s.
The guess was that the pacer, the windows and the credits conflict, and that one must replace the others. Traces showed three separate faults instead.

| Finding | Change |
|---|---|
| A window's target included four times the thread's least latency of the last second. Under a persistent queue, the thread with the longest queue aimed at a longer one, and took the disks from the others, whose credit then ran out | The target depends only on the device's latency. The extra bytes of a window count per volume, up to four |
| A sole volume had 8 MiB in flight at a device of 30 MB/s. Each sync needs journal writes, which waited behind them. The disk was then silent for 0.4 s, answered everything at once, and its window grew to 11 MB while other disks were idle | `DeviceQueueLimit` keeps 10 ms of transfers in flight. An increase of a window counts the silence before the append, as BBR does against compressed acknowledgements |
| The first credit of a burst returns with its first entry, and 1 MiB takes 0.1 s on a disk of 10 MB/s | The first entries have 128 KiB, and grow with the volume's rate |

Each row adds to the one above, on 60 simulated draws with limited disks. The draws change with the code, and the last two rows have other seeds.

| Version | Any miss | Writes above 50 ms | Longest write | Lag above 1 s | Unequal shares | Below 95% |
|---|---|---|---|---|---|---|
| Before | 44 | 25 | 818 ms | 8 | 9 | 35 |
| The silence counts | 38 | 25 | 1,043 ms | 7 | 8 | 25 |
| Extra bytes per volume | 40 | 26 | 1,023 ms | 7 | 9 | 28 |
| A target without the thread's own latency | 29 | 22 | 396 ms | 1 | 0 | 16 |
| The device's queue limit, and small first entries | 20 | 0 | 50 ms | 0 | 0 | 20 |
| Paced entries of 256 KiB instead of 128, for less padding | 3 | 3 | 87 ms | 0 | 0 | 0 |
| A pacing target of 3 MB extra instead of 4, which stays within the credit | 1 | 1 | 58 ms | 0 | 0 | 0 |

The final code splits no operation for the queue limit, which had cost a fast disk 16 writes for its first MiB. Of 100 draws for each of the three bottlenecks, 8 miss a limit:
four have a write of 50 to 90 ms, and four reach 93 to 95% of the capacity. No draw misses the lag or the shares.

## What failed

- Withholding 40% of the credit, and releasing it over 120 ms, lowered the writes above 50 ms from 22 to 15 draws. With the queue limit it gained nothing.
- A first window of 512 KiB with small first entries left 6 of those, and 14 draws below 95%.
- A window target of 25 ms raised the utilization by 1%, but would throttle agents whose threads are saturated.

## Costs

- A round trip above 50 ms now limits a disk to about 256 KiB per volume and excess delay.
- `BottleneckDetector` had relied on the inflated latency of a saturated disk. It now suspects one that stays above its window's target.
- A device whose operations take over 10 ms, but whose fastest write is quick, has only 128 KiB of queued operations in flight. That may cost hard disks some reordering, and was not measured.

The pacer, windows, claims and lanes all remain. Nothing here ran on separate machines.

## Many volumes

`FleetOverloadTest` starts 10 to 50 volumes on one to four agents at once, at depths of 1 to 32, on disks that store 30 to 60 MB/s together. It found [N931](bugs/N931-credited-entry-overtaken.md), and enforces the age limit. The other goals are missed.
In the other 17 of its first 18 draws, the lag was 1.1 to 1.6 s, the longest write 0.2 to 5.3 s, and the utilization 88 to 96%. Shares were within 20% in three draws, and at worst 0.2 to 4.5 times the mean.

The pacer's target is per volume: at 2 MB/s, its extra bytes alone are 0.7 s of writes. With more than about ten volumes the targets together exceed the credit, so the credit decides, in bursts, and whoever holds it has priority at the disks.

I expected that scaling the extra bytes and the least drain rate by the thread's unused credit would return control to the pacer. On six draws:

| Scale | Longest write | Lag | Shares | Utilization |
|---|---|---|---|---|
| None (kept) | 0.2 to 5.3 s | 1.1 to 1.4 s | 0.21 to 4.0; 0.96 to 1.05 at best | 92 to 95% |
| Unused credit over that of the other volumes | 0.2 to 3.0 s | 1.1 to 1.6 s | 0.33 to 3.8; 0.81 to 1.42 at best | 91 to 94% |
| 0.3 times that | 0.2 to 2.4 s | 1.1 to 1.5 s | 0.39 to 3.3; 0.69 to 1.49 at best | 91 to 95% |

Pauses shrank, but the draws with even shares lost them. No run without the windows, claims, lanes or pacers was made, so all of them remain.
