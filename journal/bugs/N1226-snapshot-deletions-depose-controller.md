# N1226: Deleting many snapshots at once deposed the controller

**Found by:** an independent tester (a model).

**Cause:** Each deletion took 35 to 65 new connections, the reclaimer polled all attached volumes concurrently, and the leader's renewal waited behind both.

**Fix:** The [pooled client](../etcd-load.md), in which the renewal passes the queue. The controller runs 64 snapshot requests and 32 reclaim steps at a time.

**Cost:** Requests for volumes of a silent agent hold their permits until they time out.

**Test:** `test_controller_keeps_its_connections_through_concurrent_operations`.
