# N532: The default memory limit ignored the cgroup

**Found by:** An independent tester (a model).

**Symptom:** In a cgroup of 256 MiB the agent planned for an eighth of the host, so the kernel would have killed it during a stall.

**Cause:** Only the physical memory was read.

**Fix:** The default is at most a quarter of the lowest limit of the agent's cgroup and its ancestors, in both cgroup versions. The cgroup also charges the overdrafts and minimum shares, which lie outside the limit. Sixteen busy volumes then used 172 MiB.

**Cost:** The limit is read once, at the start.

**Test:** `CgroupLimitTest`.
