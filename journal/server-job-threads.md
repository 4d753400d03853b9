# Job threads for a loaded server loop

## Problem

One event loop receives, decrypts, frames, relays and compacts every byte of up to four disks. On Zen 3, a loop of Full used 0.39 of a processor at 30,000 writes/s, up to 0.67 in a rebuild,
and would be saturated at 60,000. Three servers with four disks each carried only 27,000 writes/s, however many processors they had.

The profile is flat. Shares of the servers' time on Zen 5, at 30,000 Zipf writes/s on Full, and at 6,000 on four disk files on ext4:

| Work | tmpfs | ext4 |
|---|---|---|
| Kernel workers, with tmpfs's copies | 32% | 3% |
| Sending, with the loopback's receive interrupt | 12% | 16% |
| Cipher | 11% | 13% |
| Receiving | 7% | 9% |
| Checksums and moves | 9% | With the last row |
| Submitting, waking and sleeping | 14% | 25% |
| Protocol, allocation, the rest | 15% | 34% |

## Method

A temporary switch per server process selected the variant. All variants ran side by side in one cluster, and moved on to the next server every 0.1 s, for 12 to 25 s.
So each saw the same cleaning and the same neighbours. The times are the scheduler's; ± is one standard error over the rounds. Peak rates used one variant on all servers, in alternating runs of 2 s.

## Each kind of job

Processor time of the loops, and of the whole servers, with the jobs forced on:

| On job threads | Zen 5, tmpfs | Zen 5, ext4 | Zen 3, tmpfs |
|---|---|---|---|
| Sends from 96 KiB on | −19%; +5% | −16%; +8% | −22%; +8% |
| The same, and the small sends that follow, as in the agent | −17%; +10% | | |
| Gathering of compactions | −4%; +5% | | |
| Receiving and decrypting of large requests | −11%; +11% | | |
| Large sends, gathering and receiving | −35%; +19% | −27%; +25% | −42%; +21% |

The errors are 0.5 to 1.7 points. The first column preceded [the one-pass checksums](server-checksum-passes.md); the others are relative to them.

Every hand-off costs two wake-ups and moves the bytes to another cache. So a loop hands off only under load, and the cheapest kind first: large sends from 0.55 of a processor, and the other two from 0.85.
The load is the processor time of the last 20 ms, without polling. It includes the loop's jobs, so that relief does not end the offload, and excludes waiting for a processor, when more threads would not help.
The thresholds were not tuned. At 30,000 writes/s on Full, they cost 0.1% ± 1.5 on Zen 5 and 1.7% ± 1.3 on Zen 3.

## Peak rate

Thousands of writes/s on a quiet Zen 3 VM, with tmpfs, encryption and relay. Each row includes those above it.

| | Three servers of four disks, six runs | Mean | Their cores | Full at half size, three runs |
|---|---|---|---|---|
| Before | 25.7 to 28.8 | 27.2 | 4.1 to 4.3 | 37.2 to 42.0 |
| One-pass checksums | 27.4 to 32.4 | 28.9 | 4.2 to 4.3 | 37.9 to 46.3 |
| Large sends | 30.7 to 35.5 | 33.1 | 5.5 to 6.1 | 33.4 to 42.3 |
| Gathering and receiving | 35.7 to 40.4 | 38.2 | 7.4 to 8.8 | 37.1 to 41.5 |

In the last row, the three loops used 0.67 to 0.76 each, and the rate was that of Full. Full's twelve loops were not its limit with that agent, and its rate shows no gain.
On ext4, the one shared virtual disk limited every variant to 5,800 to 7,200 writes/s, at a load of 0.3 per loop. So the peak on a fast device, and a real network adapter, were not measured.

## Without a gain

Zen 5, Full on tmpfs; processor time of the servers, ± 1.2 at most:

| Change | Time |
|---|---|
| No polling for disk transfers | +0.7% |
| Compaction reads gaps of 96 instead of 32 KiB, in reads of up to 1 MiB | +4.2% |
| The decrypter prefetches its destination | +1.2% |
| Receives of 48 instead of 128 KiB, which stay in a smaller cache | +0.2% |
| Waiting for a whole request instead of two thirds | −0.4% |
| `pread` on the loop, as a bound for any batching of a compaction's reads | −4.5%, and +7.7% on the loops |

Not built:

- **A thread that executes all reads of a compaction.** The last row bounds its gain on tmpfs, and a shared disk's window would split it into several hand-offs.
- **Framing as a job.** It takes about 0.1 ms per entry, and would suspend an append between its fencing check and its admission.
- **Relaying the ciphertext.** It saves two of five cipher passes, about 4%, and needs a key that three connections share.

**The servers' total stays far from the prototype's two cores:** 5.8 on Zen 3 and 4.7 to 5.1 on Zen 5, of which a third is tmpfs's kernel workers. The cipher runs at 11 GB/s in the cluster, against 17 in a loop over cached data and 8 over uncached data.

Wrong guess: that decryption was three times as slow as encryption. Both directions share one function in libgcrypt, whose samples had been counted as decryption.
