# Credit for the threads that write, and one pace per share

Figures are from the simulator unless stated.

## The start of a burst

A disk divided all credit equally among its agent threads. Beside 110 of them, a stored entry returned 8/110 of its bytes, so a burst gained 7% per round trip and waited for 93 to 183 ms on real processes.

| Change | Reason |
|---|---|
| Only the 2 MiB of an idle disk are divided equally, and the rest by recently stored bytes | A burst gains a factor of eight per round trip, whatever the number of threads |
| The measured credit adds to that of an idle disk | The first stored entry had raised nothing |
| A write that waits for credit retries after 1/16 of the lag | It had waited for the watermark, and so for the *slowest* first entry. In a trace on real processes, those took 4 to 17 ms |
| Credit is taken in batches of 1 MiB instead of 256 KiB, and an unqueued log skips the pacing law | Less work per write; not measured alone |

**What failed:** 2 MiB instead of 1 MiB for a thread's first round trip gave a lag of 2.2 s in one of 400 slow-disk seeds, with the old pacer and with the new one.
So a burst of 1.1 GB/s still waits if its first round trip exceeds 1 ms, or less beside many threads. No writer can tell fast disks from ones that have just slowed down any sooner.

## Overload

The pacer aimed at 0.2 s plus up to 3 MB per volume, at no less than 1.6 MB/s. [Scaling those bytes by the thread's unused credit](overload.md#many-volumes) had failed, because threads then aim at different backlogs.
The missing part was a number that all writers of a disk share. Now each append states its volume's stored rate, and the disk replies with the mean of those, weighted by bytes.
Light volumes hardly count in it, and it exists whether the limit is the device, a link or a processor. A count of writers has neither property.

    window = 0.6 s * (own rate + mean) / 2, and at most 0.8 of the volume's share of the thread's credit
    rate   = max((window - unstored bytes) / spread time, window / 1 s)

The spread time is q² / 0.3 s for a queue time q of up to 0.3 s. The backlog settles at half the window. Stored rates add up to the capacity, so the mean does not follow the pacer's own oscillations.

Twelve draws of `FleetOverloadTest`, each row adding to the one above. A write's latency is in multiples of its limit, 50 ms plus twice the mean.

| Version | Longest write | Longest lag | Shares | Utilization |
|---|---|---|---|---|
| [Before](overload.md#many-volumes), other draws | 0.2 to 5.3 s | 1.6 s | 0.2 to 4.5 | 88 to 96% |
| The law with a spread time of q, and 128 KiB of late writes per volume beside credited ones | 1.6 | 0.87 s | 0.91 to 2.04 | 94 to 96% |
| The limit by the thread's credit | 3.4 | 1.26 s | 0.88 to 3.82 | 94 to 96% |
| A disk's window has extra bytes for every busy volume, not for four | 4.2 | 0.65 s | 0.94 to 1.69 | 94 to 96% |
| Entries of up to 256 KiB, and pacing before the first entry is stored | 1.25 | 0.62 s | 0.95 to 1.08 | 94 to 97% |
| The quadratic spread time, and the other final constants | 1.27 | 0.64 s | 0.94 to 1.08 | 94 to 97% |

- A spread time of q had the most even onset, but delayed writes by 64 to 88 ms at 70% of the capacity, in `RebuildLoadTest`.
- Rates that were stated over at least 0.25 s understated the mean at the onset, and left a link 89% used.
- Entries of 5 ms instead of 20 under overload raised the least utilization of `OverloadPacingTest` from 92 to 95%. They cost volumes above 13 MB/s up to four times as many messages then.
- **Deleting the window claims failed.** Without them, one of four volumes behind a link had a lag of 1.16 s and 0.59 of its share.
- Without the rule that stops a thread's credit for a starved entry, 200 slow-disk seeds had no further failure. It stays, because the age limit rests on margins.

The drain meter's readings per entry, its first measurement, its least rate and its extra bytes are gone. Windows, claims and lanes remain.

## What remains

[K63](bugs/K63-uneven-overload.md) has the misses. Nothing here ran on separate machines, or beside agents of a6a2dc52, which keep their own pacer and state no rate.
