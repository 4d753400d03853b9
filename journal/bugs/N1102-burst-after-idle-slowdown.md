# N1102: A burst just after idle disks had slowed down exceeded the age limit

**Found by:** An independent tester (a model).

**Symptom:** Lost writes were 2.2 s old at 1 MB/s, 2.5 to 3.5 s at 1 s per operation, and 6 s at 2 s. The seeds gave the writer 3 s of notice, and so avoided the case.

**Cause:** An idle thread had 2 MiB of credit per disk and 12 MiB in total, from measurements that were up to 3 s old.

**Fix:** It starts with 512 KiB per disk, shared by all threads, and 1 MiB in total. Only stored entries raise that, by eight times their bytes. A thread's share is not lowered below 80 KiB, for a lone commit.

Of the same 250 seeds of `--only-slow-disks`, all without the notice and before that minimum:

| Per thread | Per disk | Failures with a latency up to 165 ms | With 300 to 770 ms |
|---|---|---|---|
| 1,152 KiB | 1,152 KiB | 3 | 21 |
| **1 MiB** | **512 KiB** | 0 | 18 |
| 512 KiB | 512 KiB | 0 | 16 |
| 256 KiB | 256 KiB | 0 | 12 |

With 512 to 768 KiB per thread, the start of a burst of 1.1 GB/s on healthy disks waited for more than 1 ms.

The slower start also misled the pacer. It kept the 135 MB/s of a burst that the credit had limited, and delayed a write of the next burst by 6 ms (`JitterDelaysOnlyTheStartOfABurst`).
It now keeps a rate only from a backlog of at least 100 ms; a shorter one can only raise that rate.

A gap in the pacer then showed in `OverloadPacingTest`. One of four volumes behind a saturated link stored entries for 35 ms, just short of a measurement, and then waited 113 ms for its turn.
It was not paced meanwhile, and its backlog of 20 MB caused a lag of 1.16 s and a write of 265 ms. The first measurement now counts the running interval, once entries have been completing for 20 ms.
That seed then had 0.64 s and 28 ms, and the longest lag of 30 seeds was 0.84 s. The cost: a stall that begins 20 to 40 ms into a backlog is now paced, like one that begins later.
The unit test is `DrainMeterTest.MeasuresABacklogBeforeItsNextEntryIsStored`.

One of 500 further seeds had 2.2 s with any amount: 100 volumes filled the devices' windows with appends without credit. Shortening the window after 128 ms without a stored append
gave 1.87 to 2.05 s, because the window was full by then. An idle disk now keeps a short window until the first append of a burst is stored, and that seed (`simulate_idle_slowdown`) has about 1.2 s.

**What remains:** The table's last column. An append takes up to five device operations, so after a jump to 700 ms each, even a single early acknowledgement exceeds 2 s, whatever the credit.
On real processes, a jump to 1 s still lost writes of 2.07 s; 500 ms held. A writer cannot tell a slowdown just before its acknowledgement from one just after it, except by a round trip to the device, which is `durable` mode.
So the seeds keep the notice for disks above 250 ms, and only for those. For the same reason, the credit of disks that slow down under load can be too large.

**Cost:** From idle, a write of more than about 480 KiB on three disks, or 960 KiB on many, waits until it is stored. A stall that begins with a burst is hidden for a quarter as many bytes.
In the simulator, the first writes of a burst of 1.1 GB/s wait for less than 1 ms, and none is acknowledged late.

**Test:** `AgeLimitTest.HoldsForABurstAtTheInstantAtWhichIdleDisksSlowDown`, and `LateAcknowledgementTest.DoesNotAffectTheLoneCommitsOfManyAgents` for the minimum. The remainder is an expected failure in `AgeLimitTest`.

**Measured again** with [the pace per share](../fair-pacing.md): after a jump to 1 s per operation, real processes lost writes that were 2.5 s old in 8 of 9 runs, and in 5 of 8 before it. The runs cut the power at that lag.
Pacing cannot help, because the first 14 writes are acknowledged before any reply is due.

## Two device operations instead of five and a queue

The first appends waited in turn for the short window of an unproven disk, then for a running journal round and their own, each a write and then a sync. Now:

- While a disk's credit rests on its idle measurement, 1.1 MiB of credited appends pass its queue, and are written durably.
- If such a write takes 40 ms, the journal commits the records beside it. The delay lets the first entries share a round, which matters where a durable write costs a write and a sync, as with `firn dev fault slow`.
- While rounds take 40 ms, a round writes its batches durably beside the sync. Doing that always would triple the syncs of an append on a fast device.

A smaller first credit was not chosen: one write already took three operations, and bursts on healthy disks would wait.

Without the notice, 39 seeds with 300 to 770 ms had one failure: ten agents, on disks that fell to 440 ms and 1 MB/s at once. The next lag was 1.7 s. The seeds therefore keep the notice.
On real processes, jumps to 0.9 and 1 s lost nothing.

**What remains:** A jump to about 1 s or more still reaches the limit. From 2 s on, no design that acknowledges a lone flush at once can keep it. The expected failure now has that latency.

**Cost:** Light volumes use durable writes also when they open an extent. A slow device gets three syncs instead of one in a round with records.

**Test:** The case of 700 ms in `AgeLimitTest` is enforced, and `CrashTest.PowerLossAtEveryStepOfABurstOfCreditedAppends` checks the new path.
