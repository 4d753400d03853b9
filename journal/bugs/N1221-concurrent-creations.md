# N1221: Fifty concurrent creations stalled etcd for good

**Found by:** an independent tester (a model), on 230 machines and then on one.

**Cause:** Each of a volume's 129 replicas read the record on a new connection, and each server renewed its token. The leader's renewal failed behind them, and each new leader started all creations at once.

**Fix:** The [pooled client](../etcd-load.md), with priority for the renewal. A disk accepts the controller's read if it has neither restarted nor dropped a column since a timestamp that precedes it
(`spec/creation.pml`). Only the servers of two columns renew their tokens. The controller runs 16 transitions at a time, in order, and 64 requests of each kind.

**Cost:** Two added RPC fields. A disk of 0.2.0 still reads the record itself.

**Tests:** `EtcdCapacityTest`, `DelayedCreationTest` and `test_controller_keeps_its_connections_through_concurrent_operations`.
