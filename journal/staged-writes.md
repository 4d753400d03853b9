# Other threads copy a write before its admission

## Problem

One thread orders a volume's writes, and on Zen 3 it saturated at 37,000 writes/s, against a main job of 30,000. The copy into the write buffer took 18.5% of it,
the checksum 10.5%, the test for zeros 2.9%, and wake-ups 11% ([thread roles](thread-roles.md#the-peak), [time budget](time-budget.md)).

## Options

| Option | Verdict |
|---|---|
| Fork and join over a batch of requests | Not built. A batch of 16 has 110 µs of copying and a wake-up takes 10 to 60 µs, so the helpers must poll anyway, and the thread's other work overlaps nothing. Admission would have to count the earlier writes of its batch |
| Admit and number a write, fill it elsewhere, commit in order | Not built. Between admission and commit, every limit, credit, drain, pause, snapshot and flush would have to know of operations that are neither waiting nor logged |
| **Fill first, then admit, number and commit in one step** | Chosen |

A sequence number is only in a record's header, and a scan skips every record up to the durable mark. So the thread reserves a range under a header with sequence number 0, and another thread copies into it.
At the admission the thread replaces that header and sets the commit mark. To the rest of the volume, a staged write is one that waits for admission, as writes always could.
Order, recovery and the stored format are unchanged, so `spec/` is too, and earlier releases read such a buffer.

The copy is a speculation, which can be discarded at any time:

| Case | Handling |
|---|---|
| A crash tears the replaced header, which hides the later records of its segment | Staged writes have segments of their own, and commit in the order of their ranges. So only uncommitted records are hidden |
| A zero block, a refused or cancelled write | The range stays padding. Staged and recently discarded ranges have at most 4 MiB together |
| The buffer is full or must shrink | Staging takes only allocated, free segments, and all of it is cancelled. Otherwise writes behind a waiting one could hold the memory that it needs |
| No fill thread has started a fill | The volume's thread runs it |
| A fill thread is preempted in a fill | After 50 µs the volume's thread copies that write again, and later ones proceed. Only its own acknowledgement waits, because the guest may then reuse the pages. Without this, a contended machine stalled for 0.3 to 1.6 µs per write |
| The guest's memory is unmapped | The requests are cancelled first, which waits for a running fill |

Neither side sleeps on the other: the volume's thread checks an atomic state once per loop iteration, and one fill thread polls for 200 µs.

## Interrupts

The first profile with fills showed more time in interrupts than in copying. The cause was older: a write that overlaps a pending one holds back all later ones, which then complete one per task, each with a check for an interrupt.
Now up to 12 completions share one while four requests wait. A rule by the number of pending requests would save more interrupts (0.08 per write against 0.11), but would also delay reads and durable flushes on an idle thread.

## Gains

All on Zen 3 VMs with 32 vCPUs, whose host withheld up to four cores in some runs. The variants alternated within one aged cluster, in runs of 2 s with Zipf writes of 16 to 64 KiB, through vhost-user-blk unless stated.

| Saturated, writes/s: mean (worst to best) | Without | With |
|---|---|---|
| Shared interrupts, by the rule of pending requests; Full at half size, three runs | 35,100 (33,900 to 35,800) | 38,400 (35,500 to 42,400) |
| Staging on top of that, same series | 38,400 | 40,400 (38,200 to 42,800) |
| Staging, final code; Full at a third of its size, six runs | 39,600 (37,700 to 41,600) | 42,300 (37,700 to 45,500) |
| The same after deleting the idle volumes | 39,200 (30,500 to 45,900) | 43,400 (33,600 to 50,000) |
| The same through NBD | 32,800 (26,300 to 37,600) | 32,500 (26,400 to 36,500) |

The final rule for interrupts was timed only on a contended Zen 5: 44,900 to 53,600 writes/s, against 51,900 for the other rule.

At saturation, 64 to 89% of the writes are staged, the fill threads take 0.5 cores, and 0.2% of the fills are overdue. The saturated p99.9 is worse: 5.8 to 13.1 ms against 3.8 to 6.0 on Full.
At 30,000 writes/s beside 13,000 reads/s, the fill threads take 0.01 to 0.13 cores, and the p99.9 was 1.4 to 5.6 ms, against 2.5 to 179 ms without them. That comparison is biased: each run without them directly followed a saturated one.

| What gained nothing | Evidence |
|---|---|
| Staging NBD writes (the commit "Stage the writes of an NBD backlog", reverted) | The table's last row, with staging forced, for 0.8 more cores. Presumably the receive has left the payload in the cache of the volume's thread |
| No prefetch of the payload on the volume's thread | 43,300 and 42,000 writes/s, against 42,300 and 43,400 |
| Polling with `pause` instead of `sched_yield` | 40,500 against 40,400 |
| Staging on a machine without idle processors | Zen 5 with a load average of 50: 49,500 against 53,600 writes/s, before overdue fills were bypassed. The volume's thread waited for a processor for 26% of the time instead of 18% |

**The guess was 30%, and the gain is 7 to 11%. 60,000 writes/s are not reached by this alone.** Copy, checksum and the test for zeros fell from 32% of the thread to 8%, but other limits follow closely.
In that profile the kernel took 29%, half of it wake-ups, and no other function exceeded 3.5%. From 41,000 writes/s on, `cleaner_backlog` appears on Full.
Clock reads (3%), allocation (2%) and the virtqueue (2%) were left as they are. A hand-off costs the thread about 0.5 µs, mostly the cache miss of the next header.

## Tests

`write_stager_test.cc` decodes the file after each of 5,000 random steps. The simulator stages writes at random in the seeds that have send threads, with fills that start late and outlast their timeout.
Without the wait for earlier fills it fails at seed 3, and without the padding header at seed 98. A process test kills an agent during a backlog and verifies the data, also under ThreadSanitizer.
