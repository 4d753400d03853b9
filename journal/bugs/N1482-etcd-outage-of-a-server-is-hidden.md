# N1482: Health stayed `ok` while a real server could not reach etcd

**Found by:** an independent tester (a model), who tried to break the fix of [N335](N335-server-without-etcd.md).

**How it showed:** A firewall separated one server from etcd, and `firn status` reported no problem in 82 s.

**Cause:** The outage was measured on the cache of disk records. A real server feeds that cache from a watch that all its threads share, and which hides its failures. The only test ran in the simulator, which has no such watch.

**Fix:** The history monitor, which reads etcd every 5 s, measures the outage. The simulator runs the same code. The cache's measurement is deleted.

**Cost:** None. Dropped packets are now noticed at a request's timeout, instead of that of the watch.

**Test:** `test_health_reports_a_server_that_cannot_reach_etcd`.
