# N347: A large write waited beside the garbage of small detached volumes

**Found by:** An independent tester (a model), as a lead in a review. A developer (a model) repeated it.

**Symptom:** A write of 2 MiB waited with `cluster_full` for minutes. The disks were 74.4% used, and `df` showed 228 MiB reclaimable.

**Cause:** The fix of N202 cleans small detached volumes from a fill of 75% on. A write needs twice its size outside the reserve, so it can wait below that fill.
Only attached volumes learned of it.

**Fix:** A probe states `has_unmet_demand` while a write or a copy waits for all space outside the reserve. The cleaner of detached volumes treats that disk as full.
It also measures a volume again if the disks became full during a measurement.

**Cost:** One byte per probe. A server of an earlier release does not send it.

**Test:** `SmallDetachedVolumesTest.AreCleanedForAWriteOfSeveralExtents`.
The tester's script now stores 40 volumes instead of 30, and then waits with no writable or reclaimable bytes: each volume occupies at least four extents.
