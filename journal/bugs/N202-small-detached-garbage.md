# N202: Small detached volumes kept garbage that counted as free

**Found by:** An independent tester (a model), operator part.

**Symptom:** On eight disks of 1 GiB, the 27th import of 32 MiB waited with `cluster_full` at 57% live data, while `df` showed 661 MiB writable.
Repairs chose disks whose garbage was never freed, and overwrites waited for minutes.

**Cause:** The controller freed no less than eight extents per detached volume, even on full disks, but counted all of its garbage as reclaimable.

**Fix:** From a fill of 75% on, the minimum is three extents, because a cleaning leaves two partly filled. Less garbage than that counts as live data.

That broke `MemberThatCannotCatchUpIsReplaced`. A full old image raised the fill, the volume was cleaned, and the image stored the moved data in its
reserve although it had no victim to release. So for a volume with little garbage, the fill omits members that catch up or join.
Postponing every cleaning beside such a member was rejected: it can stay joining for lack of the space that the cleaning frees.

**Cost:** More detached volumes are cleaned on well-filled clusters. `writable_bytes` is lower with many small volumes.

**Test:** `SmallDetachedVolumesTest`, and that unchanged scenario.
