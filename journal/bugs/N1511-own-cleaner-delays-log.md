# N1511: A volume's own cleaner kept its flushed writes unsaved for over 2 s

**Status:** fixed.

**Found by:** an independent tester (a model).

**How it showed:** On four disks with a steady latency of 50 ms, a small volume resumed its commits while its idle cleaner ran. A failure of the hypervisor lost flushed writes that were 2.6 s old.
On disks that serve one operation per 8 ms, continuous overwrites had lags of up to 4.3 s.

**Cause:** There were two waits.

- In the agent, cold records and log entries wait for the same windows. Old credited entries passed them only if another volume or agent competed.
- At the disk, a credited append passed its priority to all queued foreground operations of its volume, so that the earlier appends of its extent finish first.
  The reads of a cleaner in the agent are such operations, so the append waited for all of them.

**Fix:** While a volume has cold or map records in flight, its credited entries pass the windows after 0.4 s, and may use a column that looks stalled. Reads no longer inherit the priority.
Sweeps and flattens use the same paths.

| Version | Longest sampled lag in the tester's script |
|---|---|
| Before | 2.6 s, at which the script cuts the power |
| Entries pass the windows | 2.65 s. The entries had reached the servers, so the hypervisor's failure lost nothing |
| Reads also inherit no priority | 0.8 s in twelve rounds |

Holding cold records back while an entry waits was not built: the entry may be waiting for the space that they free.

**Cost:** The cleaner gets less of the windows while the log lags by 0.4 s. Queued guest reads no longer gain from the priority of their volume's writes. One counter per append.

**Test:** `AgeLimitTest.HoldsWhileTheCleanerOfTheSameVolumeFillsTheWindows`, and `DiskSchedulerTest.AnOverdueCreditedWritePassesTheQueuedReadsOfItsVolume`.
