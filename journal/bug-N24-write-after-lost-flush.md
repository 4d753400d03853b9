# N24: a write survived although the flush before it was lost on another volume

**Found by** independent testers (models), frontends and migration parts.

**How it showed.** A process flushed `log` while its agent was cut off, and a forced attach or a power loss then lost that flush. Its
next write, to `data`, was acknowledged and saved.

**Cause.** The `EarlyFlush` marker of the ended attachment is the evidence of the loss. The first write on a connection deleted it, so
only a write that was already waiting was held back, and an agent restart released even that one.

**Fix.** Each connection has a `Connection` marker, which outlasts the agent. The evidence is deleted only when the process opens a
connection that does not replace one that the agent has ended. Before that, each connection that it still has gets a `Blocked`
marker, which only its disconnection removes. Earlier releases ignore both kinds.

**Not covered.** A connection that the process opens after the loss starts afresh, as the manual says of a client that has disconnected.
Holding those back too would stop an unrelated guest for good where process ids are reused or shared, as before Linux 6.9.

**Cost.** One more empty file per connected client.

**Tests.** The first three of `tests/regression/test_lost_flush_order.py`.
