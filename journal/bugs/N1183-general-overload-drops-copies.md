# N1183: General overload marked working members absent

**Found by:** An independent tester (a model).

**Symptom:** 64 volumes on eight agents overloaded equal disks of 5 MB/s. Writers marked members absent up to nine times in 50 s, and repairs failed with "no response".

**Cause:** A writer took 4 s without a reply to its own oldest append for a hang. It could not see that the disk served other agents.

**Fix:** A heartbeat's reply states [the disk's own progress](../disk-progress.md). A disk that works on a queue has not failed while another failure domain has a queue too.
Three siblings had the same mistake:

- A repair gave up a source after 10 s. It now waits up to ten times as long while the source answers probes.
- Repairs got a quarter of one volume's share, however many volumes there were. They now get at least a tenth of the device.
- The controller discarded a probe after 2 s, so a disk that answered each one later was missing for good. A reply within 5 s now counts.

**Result:** No absence and no degraded column in one run of the tester's script.

**Cost:** A new optional field in replies. With a server of `a6a2dc52`, the former rule applies. Heartbeats use the normal lane: on overloaded disks, a fault of the bulk connection alone is found by its keepalive, after 5 s instead of 4.

**Not traced:** The [450 silent disks](../etcd-load.md) under a read load on 230 machines. The last sibling may explain them.

**Tests:** `KnownOverloadTest.WorkingMembersStayActive`, `PeerTimeoutTest`, `LateProbeTest`, `DiskSchedulerTest.RepairsGetATenthOfTheDeviceBesideManyVolumes`.
