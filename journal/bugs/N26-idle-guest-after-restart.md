# N26: after an agent restart, an idle NBD guest no longer counted as a client

**Later:** [the holder](../kept-connections.md) keeps the connection, so what follows applies only to one that it has not kept. It also tells the next agent that a client has left. Enforced: `test_client_that_leaves_during_the_outage_frees_its_memory_and_its_slot`.

**Found by** an independent tester (a model), frontends part.

**How it showed.** QEMU reconnects only at its next request. Until then a second writer was admitted, and `volume detach` needed no `--force`.

**Cause.** Only open sockets were counted. `volume resize --reconnect` had the same gap.

**Fix.** A `Connection` marker stays when the agent ends a connection. It counts as one connection until its process reconnects
or exits. The agent finds that process among those in `/proc`, by the identity that the marker names, and only when another client or a detach asks.

**Cost.** A process that closed the volume while the agent was down, and keeps running, holds its slot: the agent cannot tell it from an
idle QEMU. Other clients are refused, and a detach needs `--force`. A client that the agent's `/proc` does not show is not protected,
nor is one that has not reconnected since an upgrade and had never written, or whose agent ran 0.1.0. [N317](N317-idle-snapshot-client.md) extends this to snapshots.

**Test.** `tests/regression/test_absent_client.py::test_idle_client_keeps_its_connection_slot`.
