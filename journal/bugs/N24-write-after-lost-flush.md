# N24: a write survived although the flush before it was lost on another volume

**Found by** independent testers (models), frontends and migration parts.

**How it showed.** A process flushed `log` while its agent was cut off, and a forced attach or a power loss then lost that flush. Its
next write, to `data`, was acknowledged and saved.

**Cause.** The `EarlyFlush` marker of the ended attachment is the evidence of the loss. The first write on a connection deleted it, so
only a write that was already waiting was held back, and an agent restart released even that one.

**Fix.** Each connection has a `Connection` marker, which outlasts the agent. The evidence is deleted only when the process itself opens or
closes a connection. Before that, each of its connections to other volumes gets a `Blocked` marker, which only its disconnection
removes. A new connection gets one too, since [N219](N219-lost-flush-of-closed-volume.md) also if the process had closed the lost volume. Earlier releases ignore both kinds.

**Cost.** One more empty file per connected client. A process that serves several guests cannot write to a volume that it opens after
such a loss until it has disconnected once. Before Linux 6.9 the same can happen to a process that gets the PID of the one that had the loss.

**Tests.** The first four of `tests/regression/test_lost_flush_order.py`.
