# N1220: After a power loss of every machine, etcd never served again

**Found by:** an independent tester (a model), on 230 machines and then on one.

**Cause:** Each server opened 17 TLS connections a second without backoff, and abandoned each handshake after 1 s. etcd spent all its time on handshakes that nobody waited for.
With that fixed, the agents' listings of all volumes took over 2 s, and were discarded and repeated for a minute.

**Fix:** A process has a bounded pool of persistent connections and one backoff per member. An abandoned request keeps its connection, and timeouts follow etcd's latency. See [the design](../etcd-load.md).

**Cost:** After an outage, a process notices etcd's return up to 1 s later. While etcd answers slowly, an operation can take 29 s to fail, instead of 5.

**Tests:** `test_server_backs_off_while_etcd_is_down` and `test_slow_etcd_is_awaited`.
