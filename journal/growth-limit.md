# The controller stops new data at 92% live data (built, and reverted)

The code is in the commit "Stop new data at 92% live data", which the next one reverts. Nine of about 210 scenarios on full disks fail with it, all named `FullCluster*`. Those that were read expect the disks to be at their reserve,
which they no longer reach or keep. They need another way to fill the disks, and `snapshot create` would have to be refused at the new limit too. The other scenarios were not run.

## Problem

New data could fill an idle cluster to 99% of its usable space. Overwrites then had no room for garbage, and copied 10 to 20 times their size ([N1022](bugs/N1022-overwrites-queue-beside-growth.md)).
A disk knows only its used bytes, so [its own margin](space-ledger.md#a-margin-for-overwrites) exists only while cleaning is already expensive. And the waiting write made busy volumes give up their garbage.

## Design

`GrowthLimiter` sums the live bytes that the volumes have stated, over the working disks. Above 92% of their usable bytes, and until 90.5%, it tells all disks, which then refuse new data and free no garbage for a waiting write.
`writable_bytes` is 0 from 90% on, so no write that it covers is refused. While the limit may have been reached, each change of the used bytes by 0.5% starts a new sample.

Every error is on the side of accepting data. Unknown bytes do not count, and without a controller the stop ends after 30 s.

| Option, judged on paper | Why not |
|---|---|
| A fixed margin of 8% on each disk | Busy volumes keep 6% of garbage while a write waits, so new data would stop at 87%, with `writable_bytes` above 0 |
| Tell each disk its garbage, and let it subtract | Garbage that is newer than the sample would count as live, and stop new data on a half-empty cluster |
| A limit for each disk | One fuller disk in each column would stop a volume while `writable_bytes` is positive |
| A field in every probe | Built, and removed: all probes would carry it. Its one byte also changed the draws of two unrelated scenarios, which then failed |

## Results

Four disks of 2 GiB at 300 MB/s, filled while four volumes are idle, which are then offered 1,200 overwrites/s. One run each; the last two had a load average of about 100 on 32 cores.

| Version | Live data | Overwrites/s | Appended per written byte |
|---|---|---|---|
| Release 0.2.0, in the tester's two runs | 98 to 99% | 635 and 711 | 10 to 11 |
| One threshold | 96.4% | 582 | 7.5 |
| **New data continues only below 90.5%** | 92.0% | 1,200 | 4.7 |

With one threshold, the live bytes fell just below 92% after the stop, and the waiting writer added 5% in the half second until the next check.

## Limits

- The controller reacts within about a second. A cluster that is filled faster than that, as small ones in tests are, overshoots up to the disks' own limit.
- New data continues only below 90.5%, so after such an overshoot more must be freed.
