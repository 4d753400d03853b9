# N202: Small detached volumes kept garbage that counted as free

**Found by:** An independent tester (a model), operator part.

**Symptom:** On eight disks of 1 GiB, the 27th import of 32 MiB waited with `cluster_full` at 57% live data, while `df` showed 661 MiB writable.
Repairs chose disks whose garbage was never freed, and overwrites waited for minutes.

**Cause:** The controller freed no less than eight extents per detached volume, even on full disks, but counted all of its garbage as reclaimable.

**Fix:** From a fill of 75% on, the minimum is three extents, because a cleaning leaves two partly filled. Less garbage than that counts as live data.

**Cost:** More detached volumes are cleaned on well-filled clusters. `writable_bytes` is lower with many small volumes.

**Test:** `SmallDetachedVolumesTest`.
