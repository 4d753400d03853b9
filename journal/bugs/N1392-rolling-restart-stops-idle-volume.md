# N1392: Without etcd, a rolling restart almost stopped an idle wide volume

**Found by.** An independent tester (a model), in the fix of [N1100](N1100-replaced-writer-on-restarted-members.md). No release had it.

**Symptom.** Three servers restarted in turn while etcd was down. The guest then completed 14 to 31 writes in 30 s instead of 1,100.

**Cause.** The writer counts all restarts since a column's last round as simultaneous. An idle volume contacts one column per second, so most of its columns had no round between the restarts.

**Fix.** When a disk is reachable again or shows a new incarnation, `ColumnMonitor` sends a heartbeat to each column with a member on that server.
`DiskClient` sets `unreachable_time` for a new incarnation too. The rule of N1100 is unchanged.

**Cost.** About two rounds of heartbeats per such column after a server's return.

**Limit.** The agent must notice a restart before the column's other members have restarted. With one heartbeat per second, that takes longer if the volume spans many servers and the agent is otherwise idle.

**Test.** `RollingRestartTest.IdleWideVolumeNeedsNoMetadataStore`.
