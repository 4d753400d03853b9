# N840 to N843: Lags above 2 s on slow disks that many volumes share

**Symptom:** 26 of 1,500 seeds of `--only-slow-disks` had a durability lag of 2.0 to 2.6 s, nearly all at 1 MB/s. They appeared when the seeds drew such disks again ([N700](../credits.md#credit-only-for-a-shown-rate-n700)).

The credit of each disk was right. Traces of every append showed where the rest of the time went.

| Id | Cause | Fix | Test |
|---|---|---|---|
| N840 | Up to 1 MiB was in flight at a device, which is 1 s at 1 MB/s. An append waits for that up to three times: with its write, and with two journal rounds | The window of a disk with less than 2 MiB of credit holds the transfers of its latency and of 128 ms | `HoldsWhenUncreditedAppendsDelayTheJournalOfASlowDisk` |
| N841 | A disk received 2 to 5 times its credit. An entry goes to one column with the credit of several, and redirects added copies because one append of 128 KiB looks like a stall | Only a fraction of a slow disk's credit adds to that of others. While most disks are slow, a redirect waits for 1 s | `HoldsForAgentsThatWriteToManySlowColumns`, `CreditAccountTest` |
| N842 | Uncredited operations took up to half of a disk from overdue credited ones: their eighth was counted in operations, and small ones passed the queue | It is counted in bytes, and only 16 KiB pass | `OverdueCreditedOperationsGetSevenEighthsOfTheBytes` |
| N843 | Credited entries waited for a window for 1.1 s, and then for 0.9 s at the disk | They pass after 0.7 s if the thread's credit can fill a disk's queue | `HasAMarginWhenEntriesWaitForAWindowAndThenForADisk` |

Each row adds to the one above. The counts are of runs with at least three volumes, by their longest lag.

| Version | Disks | Runs | Above 1.6 s | Above 2 s | Longest |
|---|---|---|---|---|---|
| N840, with a window of at least 64 KiB; the eighth in bytes | 1 MB/s | 72 | 13 | 4 | 2.78 s |
| N841; a window for at least 1 MB/s | 1 MB/s | 72 | 2 | 0 | 1.94 s |
| The same | 1 to 20 MB/s | 713 | 25 | 2 | 2.05 s |
| N842; a window of 128 ms instead of 60; all entries pass after 0.7 s | 1 to 20 MB/s | 713 | 6 | 0 | 1.74 s |

The geometric mean of the written bytes changed by at most 1% between the rows with the same disks.

**What failed:** A window of 64 KiB at a latency of 150 ms lowered the measured rate, which kept the window small. Passing after 0.9 s left a lag of 2.02 s.
Passing after 0.7 or 0.8 s behind a saturated link delayed other volumes' writes by up to 0.2 s in `OverloadPacingTest`, so that case keeps 1.1 s.

**Costs:** A wide stripe of slow disks acknowledges less early. If one of them stalls, its entries wait for 1 s.

**What remains:** The limit rests on margins, not on a proof. An entry is not bound to the columns whose credit it took.

## Padding

**Found by:** An independent tester (a model). 24 volumes each wrote 512 bytes 60 times a second to disks of 1 MB/s, and lost writes that were 3 to 4.4 s old.

**Cause:** The meters count stored blocks, but credit was charged for payload, which was 2/15 of that.

**Fix:** Each entry is also charged one block. The same load then lost writes of at most 0.64 s.

**Cost:** Up to 4 KiB more credit per entry than it stores.

**Test:** `AgeLimitTest.HoldsForTinyWritesThatOverloadSlowDisks`, which had a lag of 5.7 s. The seeds now draw tiny writes and zeros.
