# The servers' CPU time per write

## Problem

On Full, the servers used [6.2 cores](time-budget.md) for 30,000 writes/s, or 207 µs per write, against a target of 3 cores.
**The target is missed.** The changes below save 4 to 11% on tmpfs, depending on the method, and about 15% on a disk. This entry says where the rest goes.

## Method

A 32-vCPU Zen 5 VM whose other cores were compiling, at a load average of up to 80. Twelve servers with one disk each, encryption, relay, and writes of 38 kB on average.

| Setup | Disks and link | Load |
|---|---|---|
| tmpfs | Full at a quarter of its size | 30,000 Zipf writes/s, at an amplification of 1.6 |
| Appends | The same | 30,000 sequential writes/s, which need no compaction |
| Disk | Files of 896 MiB on ext4 on one virtual disk, and one aged volume of 1.5 GiB | 7,000 to 9,000 Zipf writes/s, with `agent.entry_delay=8ms` for entries of 1 MiB |
| Paced | tmpfs, and a loopback device with an MTU of 1,500 and a token bucket of 12 Gbit/s | 5,000 sequential writes/s, with the same delay |

Two runs of one build differ by 10%, which is more than most changes gain. So the variants alternated at run time in one cluster, in random order, every 0.2 to 0.3 s for 10 to 22 rounds.
The percentages come from a regression of the servers' CPU time on the variant, the round and the compacted bytes; ± is one standard error. Without the last term it was 5%, because the cleaner works in bursts.

## Roofline

One pass over 38 kB at 27.5 µs per MiB costs 1 µs per write. The limits are rates of one thread in a loop: 60 µs per MiB for the cipher, 28 for a cached checksum, 53 to 71 for a copy or checksum of uncached
memory, and 203 and 112 for a loopback send and receive. A tmpfs transfer takes [218](server-cost.md#roofline). The measured columns are profiles after the changes to framing and forwarding, in µs per write.

| Stage | Passes | Limit | tmpfs | Disk |
|---|---|---|---|---|
| Receive | 3 | 12 | 13 | 12 |
| Send, with the loopback's receive interrupt | 2 | 15 | 25 | 26 |
| Decrypt and encrypt | 3 + 2 | 11 | 21 | 20 |
| Checksum and frame appends; verify and gather compactions | 3; 2.4 + 1.8 | 13 | 18 | 19 |
| Write and read the disk | 4.8; 2.4 | 57 on tmpfs | 56 | 21 |
| Wake-ups, io_uring and kernel workers | | 0 | 25 | 15 |
| Protocol, allocation, the rest | | 0 | 28 | 34 |
| **Total** | | **108, or 51 with DMA** | **186** | **147** |

So on tmpfs the passes alone exceed the target at this amplification. Without compaction the servers need 3.0 cores; it adds 2.3. The profiler raises the totals by up to a tenth.

In one second, the servers received 1,100 entries and executed 2,150 compactions, each with 24 ranges in 12 reads. They made 26,000 reads, 5,900 appends and 2,400 journal commits, and their loops slept 21,000 times.
Of the commits, 1,600 were for checkpoints, which are four times as frequent as at the full size.

**Protocol code costs about 30 µs per message,** although no function has 1% of the profile. On the disk, 6,000 writes/s in entries of 230 kB took 1.56 cores, and 11,600 in as many entries 2.16. That is about
0.9 ms per entry, with its share of compaction. The cause seems to be cold caches and branch predictors after a halt of the vCPU; the VM has no counters to confirm it.

## Kept

| Change, by itself | Setup | CPU time |
|---|---|---|
| A large request is received into an aligned buffer, and framed there | Appends | −4.4% ± 1.2 |
| A compaction gathers into its read buffer, and verifies a shared block once | tmpfs | −3.6% ± 1.2 |
| Four of five forwarded payloads need no reply | Appends | −4.0% ± 1.2 |
| No polling for disk transfers (the kept rule ends it only for bursts of five or more) | tmpfs | −2.7% ± 1.2 |
| `SO_RCVLOWAT` and direct receives for the rest of a request | Paced | −10.9% ± 3.2 |
| The same | Appends | −1.3% ± 1.2 |
| No frame tags inside TLS | Profile | They were 0.6% on tmpfs, and 1.9% with entries of 230 kB |

**Framing in place** still moves every byte, by at most 8 KiB, but to lines that the checksum has just loaded. A relay copies as before, because its payload is still queued for the followers.

**Notifications** count toward the relay's limits until a later call is answered. So the limits mean what they did, and a call at least every second detects a dead follower.

**Batches** gain only where the link is slower than the receiver, which then slept once per packet. Waiting for a whole request slowed relayed `durable` commits of 1 MiB on the paced link from 229 to 201 per second.
Waiting for two thirds gave 208 and 217, against 182 and 201 for the whole and 218 without batches, and no measurable difference in CPU time.

Whole builds, which also differ in the agent and in the send path:

| Servers' µs per write | Commit 0d25320 | With these changes |
|---|---|---|
| tmpfs, four runs each on two clusters | 190, 199, 203, 210 | 181, 189, 199, 203 |
| Disk, at an amplification of 1.44 to 1.59 | 137, 157 | 117, 130 |
| Disk, at 1.10 to 1.15 | 111, 116 | 90, 99, 103 |

The first row shows a gain of 4%, where the paired measurements add up to about 11%. It has the noise of separate runs, and was not repeated on a quiet machine.

## Not kept

| Change, by itself | Setup | CPU time | Why not |
|---|---|---|---|
| `pread` on the event loop | tmpfs | −8.8% ± 1.2 | Only tmpfs needs kernel workers. On ext4, only syncs had one |
| `pread` and `pwrite` on the event loop | tmpfs | −25.5% ± 1.2: 4.06 cores | The same. **So 1.4 cores of the miss exist only on tmpfs**, besides its copies |
| Entries of 2 MiB | tmpfs | −2.9% ± 2.2 | Within the noise, and credits assume 1 MiB |
| A second ring for reads, which wakes nobody and is checked every 0.4 ms | tmpfs; Disk | +1.8% ± 2.2; +4.1% ± 3.4 | The loops slept a fifth less often, without a gain |
| Compaction reads gaps of 8 KiB instead of 32 | tmpfs; Disk | +1.3% ± 2.2; +2.3% ± 2.7 | No gain |
| Gaps of 128 KiB; of 384 KiB | Disk | −6.9%; +0.6%, ± 2.7 | Inconsistent, and it takes the device's bandwidth |
| Durable journal writes instead of a sync; also beside the append | Disk | −3.8%; +0.2%, ± 2.7 | No clear gain, and more cache flushes on a device without FUA |
| The relay frames in place, after its sends | Appends | 0.0% ± 1.2 | No gain |
| `MSG_MORE` between encrypted parts | Appends | +0.9% ± 1.2 | No gain |
| Huge pages for the program text, or the heap; a pinned loop | Disk | None within about 10%, in groups of two to four servers | No gain |
| `vmsplice`; `MSG_ZEROCOPY` | One loopback connection | 288 and 489 µs per MiB for both ends, against 315 | Splicing gains 9% of TCP's time, and needs [memory that is never reused for plaintext](bugs/N7-spliced-pages.md). Loopback copies for `MSG_ZEROCOPY`; a network adapter was not tested |

Two designs were only estimated:

- **Encrypting a payload once** removes the relay's two cipher passes, 4 to 8 µs. But the relay must then keep the ciphertext and send it from uncached memory, which costs about 2 µs.
  At most 3% does not justify a second cryptographic construction.
- **Deriving a compaction's checksums** from those of its source saves one cached pass, about 0.1 µs per block. The two polynomial multiplications and the further call per block cost as much.

Wrong guesses: that wake-ups were a quarter of the time, and that the cipher's passes were the cheapest to remove. A profile of single processes starts a timer at each context switch, which shows as
`finish_task_switch`: 27 µs per write, against 4 in a profile of whole processors.

## A shared disk costs more

For 10 s after another volume has used a disk, [its queue](disk-scheduling.md) splits an append into pieces of 256 KiB, keeps two in flight, and then needs a sync. That raised the servers' CPU time by 20% ± 3 on the disk,
and by about 5% on tmpfs. All figures above are without it, except perhaps the first runs of each cluster in the comparison of whole builds. Most production disks are shared, so this is the largest remaining cost that users pay.
Sending a lone append whole would remove it, and double the longest wait of a quiet neighbour. That trade-off needs separate devices to measure, and was not built.

## Encryption and the peak rate

With a closed loop, the volume's thread is the limit, with and without TLS. Two pairs of clusters on the loaded machine disagreed: 36,000 and 38,400 writes/s with TLS against 33,300 and 32,600 without,
and later 43,100 and 44,200 against 50,900 and 49,800. They neither show nor refute the target of 90%. In the second pair, a write cost the servers 216 and 232 µs with TLS, and 187 and 191 µs without.
