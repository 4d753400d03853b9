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

Full at half its size on Zen 3, saturated, in three alternating runs of 2 s: 35,600, 35,800 and 33,900 writes/s before; 42,400, 37,200 and 35,500 with shared interrupts; and 42,800, 40,100 and 38,200 with both. The host withheld up to four cores.

## Tests

`write_stager_test.cc` decodes the file after each of 5,000 random steps. The simulator stages writes at random in the seeds that have send threads, with fills that start late and outlast their timeout.
Without the wait for earlier fills it fails at seed 3, and without the padding header at seed 98. A process test kills an agent during a backlog and verifies the data, also under ThreadSanitizer.
