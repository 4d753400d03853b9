# N503: A disk that failed 1% of its reads counted as healthy

**Found by:** An independent tester (a model).

**Symptom:** Other members served the failed reads. The disk stayed in use, the health was `ok`, and nothing was logged. This was the remainder of [K20](K20-idle-device-fails-writes.md).

**Cause:** Only a failed write, or three failed reads of the superblock in a row, changed the state of a disk.

**Fix:** `MonitoredFile`, which every read passes, counts errors. They appear in the log, the disk's status, two metrics, a problem and an alert. `ReadErrorDrainer` sets the flag of an ordinary drain, which adds the new member before it removes the old one.

| Option | Verdict |
|---|---|
| Mark the disk failed | Rejected. Its columns would have two copies during the repair, and a fault that many disks share would stop volumes |
| A threshold on the error count | Rejected. One bad MiB yields 257 errors, because a failed read is repeated block by block |
| A threshold on the error rate | Rejected. An idle disk reads one block per 5 s, and a busy one hides a growing defect |
| Faults: errors that are 1 MiB or a minute apart | Chosen. 3 in an hour are a problem, 10 start a drain. The values are a judgement, not measured on real devices |

`check_automatic_drain` permits one drain at a time, for at most a tenth of the disks, and only in a fully redundant cluster with room. A leader drains a disk once, so that a cancellation holds.

**Later:** The count was in memory, so a restart of the server cleared the problem. The damage list now keeps the number of errors and the last 16 faults, in added fields that 0.2.0 ignores.
It is written within 5 s of a change, and now read also on a disk without columns, because a drained disk has none.

**Costs:** An idle disk at 1% has about 7 faults an hour: it is reported, and drained when guests or the scrub read it.
A drained disk is no target of repairs. While a drain is refused, the controller probes the cluster every 35 s.

**Test:** `ReadErrorTest`, for restarts `RestartOfTheServerKeepsItsFaultsForAnHour` and the test after it, and `ReadErrorHistoryTest`.
