# Members that have left a column

Four bugs share one shape: some disks, and sometimes etcd, are in a state that they have really had, and everybody who knows better is silent.

## A replaced writer (N1100)

After a copy from one member, only that member knows that the old write set is obsolete. If its host returns to an old image, no disk rejects the old writer. `spec/restart.pml` compares the rules:

| The writer reads its record before it counts a reply, if | Result |
|---|---|
| all members have restarted | The first guess. Refuted: `without_unreachable_members`. Lost members may only have been cut off |
| any member has restarted | Needs no assumption: `restart_with_read_after_any`. Rejected: one restart during an outage of etcd would stop a volume until etcd returns, against `test_server_restarts_without_etcd` |
| **a member has restarted, and each other one has restarted or been unreachable** | Chosen. It assumes that the lost members were silent for the writer too: `without_silent_lost_members` |

In the remaining case the writer and a lost member stay connected, etcd is unreachable, and the third server restarts. Those machines have exactly the states of a plain restart during an outage of etcd,
so no rule can refuse one and serve the other.

Two later ideas separate the cases only in part, and were not built. Reading the record only after a member's host has rebooted misses a container or a restored state directory, and stops a volume at each reboot during an outage of etcd.
Asking a majority of the servers whether a member is lost fails with four or five servers, where the three members are one.

A third idea is a lease: the writer reads its record only if the restarted member was silent for longer than some time, and a promotion from one member waits that long. It was not built, because a reboot
during an outage of etcd would exceed any time that an operator can be asked to wait in an emergency.

So the assumption is now checked where it is made: [`declare-lost` refuses](bugs/N1100-replaced-writer-on-restarted-members.md) while a writer may reach the disk. The model declares the two members separately, as the command does.
Reusing `--allow-data-loss` for the operator's statement was rejected, because it skips every other check.

A read per column would cost a wide volume hundreds of reads after a loss of power. So the writer first sends a heartbeat to all members, and one read covers every restart that it has seen.

## A stale last member (N1101, N1116, N510)

A writer uses a membership as soon as etcd has it. If etcd then loses the removal, the removed member looks current. `spec/removal.pml` has both sides:

| Design | Result |
|---|---|
| **Half of the servers confirm etcd's history before one member is trusted** | Chosen for `declare-lost`; a copy from a survivor had it already. It holds if a majority has saved the removal before the rollback, which takes them 5 s for the revision and a minute for the token: `removal`, `without_informed_servers` |
| The writer also waits until a majority has saved each removal | Holds without that assumption, and would permit the automatic promotion of N510: `removal_with_writer_wait`. If a server's host can be an old image, it needs one server more: `without_spare_server`. Modelled, and [tried](#an-attempt-at-the-writers-wait) |
| The writer waits for one further server, and all servers but two confirm | Not modelled. Three servers have no further one, and any other stopped server would block `declare-lost` |
| `declare-lost` of the last but one member always needs `--allow-data-loss` | Sound, but operators would learn to pass the option that skips every other check |

The writer's wait was not built for three reasons. Each attach with a silent member removes one, so after a loss of power each of 3,000 volumes would ask 101 servers for a synced write.
A cluster of four servers with two down could no longer write. And agents of earlier releases omit the wait, so the controller could not rely on it.
A few recording servers per volume, named in its record, would bound the first cost. That needs a new format, and a protocol for replacing them.

### An attempt at the writer's wait

The commit "Make a writer wait until a majority has saved a removal" is the smallest form, and the next one reverts it. The writer asks with the existing request, so servers of 0.2.0 take part.
It is a lower bound of the cost: the servers save only the revision, and an attach does not wait for a removal that the controller made earlier.

| Measured once, in the simulator | Without | With |
|---|---|---|
| Requests to etcd for 8 attaches, on 24 servers of which one is down | 493 | 932 |
| Of 102 scenarios of faults and latency, failures | 0 | 7 |

That is 55 requests per attach, and it grows with the servers. In the failed scenarios the writer had etcd and two members, and saved nothing:
the other servers could not reach etcd, or one of three was down and another could not write its state directory.

A better form sends the agent's own token to the servers, which save it without asking etcd, in one round for all volumes of a thread. That would remove the load on etcd. It leaves these:

- Half of the servers must stop every failover and every attach. A writer that continues with half of them loses data: `without_removal_majority`. Lowering its quorum raises that of `declare-lost` by as much.
- A writer cannot be excused when it finds no majority, because it would have to record that in the copy of etcd, which is in the past.
- For the same reason, a promotion needs every agent to have waited since the oldest copy that may return, which no agent of 0.2.0 does.

So the wait trades an outage after faults that Firn promises to survive for a loss that takes two dead servers, an old copy of etcd, and a restart of the writer's agent and all controllers.
Refusing `declare-lost` in that state is no option either: it equals the state after a loss of power that has destroyed two servers, which is what the command is for.
The automatic promotion of N510 stays refused.

Also considered for N510: a controller whose watch of etcd is unbroken since it last audited a second member knows that nothing was rolled back. That needs no writer.
But an audit compares versions, which [a fork of the history defeats](witness.md), and a change of leader in etcd or of the controller erases the evidence. It was not modelled.

## Asking a majority cheaply (N18, N680)

Each server read etcd two to four times to confirm it, so a majority of 200 cost up to 400 requests. A cache of the answer would not help a command, which is a new process.

The caller now lists all tokens itself, and sends each server its own, with the revision and a checksum of the projects' tombstones. A server whose files have nothing beyond that answers without etcd.
Any difference, a running check or a failed one leads to the earlier comparison, so a detection still marks etcd. Servers of 0.2.0 ignore the new fields.

## Agents and controllers as further witnesses of the history (K1)

[Built later](store-history.md#agents-and-controllers), without idle load. A stale last member now also needs the writer's agent and every controller to have restarted, or to be cut off from etcd.
