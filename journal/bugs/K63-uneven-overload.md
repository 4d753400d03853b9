# K63: Uneven delays and shares under overload

**Open, and reduced.** Found by a developer (a model), and on real processes by an independent tester (a model).

**Symptom:** Twelve volumes of one agent got 0.9 to 3.2 MB/s, and paused for 2.1 s.

**Cause and change:** As for [N1184](N1184-overload-starves-volumes.md). They now get 2.02 to 2.11 MB/s, without a pause. `FleetOverloadTest` enforces a lag of 1 s, 90% of the capacity and shares within 40%.

**What remains,** as expected failures:

| Draws | Misses |
|---|---|
| 48 of `OverloadPacingTest` | One write of 53 ms, and one utilization of 94.9% |
| 40 of `FleetOverloadTest` | 15 have a write above the limit, 14 of them by at most 75 ms, and one of 1.4 s. Three have a share that is off by 24 to 26%. Six reach 93.7 to 94.9% |
| Up to 200 volumes on up to 16 agents, before the last tuning | Padding and redirects leave 83 to 92% above 80 volumes |

In the traced draws, the long writes were at the onset. A thread's first 1 MiB of credit cannot cover 50 volumes, so their first writes wait until they are stored.
