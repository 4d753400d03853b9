# N1222: Simultaneous forced attaches all failed

**Found by:** an independent tester (a model), on 230 machines and then on one.

**Cause:** The command read one disk record per replica, each on a new connection to the first member. Every server of the volume then renewed its token, and all commands asked the same servers to confirm etcd's history.

**Fix:** One listing of the disks, the [pooled client](../etcd-load.md), a random first member, and a rotating choice of servers. A new generation alone renews the tokens of two columns' servers.

**Cost:** For a narrow volume in a large cluster, the listing is larger than the reads that it replaces.

**Tests:** `test_forced_attach_does_not_read_each_disk` and `EtcdCapacityTest.ForcedAttachCostsFewRequests`.
