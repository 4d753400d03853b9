# K13: a guest that reaches two `fast` volumes through two processes

**Found by** the developers (models), who had already recorded it.

**How it shows.** One process flushes `log`, and another then writes to `data`. After a host failure `data` has the write, and `log` lacks the flushed record.

**Cause.** Firn relates volumes by the process at the other end of their sockets.

**Why it is not fixed.** The dependency passes between the processes where no agent sees it: through the kernel, a pipe or another host.
Two independent tenants can send exactly the same requests at the same times, so an agent must treat both cases alike. These designs were
considered:

| Design | Why not |
|---|---|
| Make every flush wait once a host has two writing clients | Every hypervisor has, so this removes `fast` mode, which the brief requires |
| Hold each write until all earlier flushes of the host are saved | One volume whose disks stall would stop all guests of its host, and a lost flush would stop them for good |
| Relate processes by user, session, parent or cgroup | libvirt's guests share a user and a parent, and two `nbd-client` units share none but the user. It slows unrelated guests and still misses related ones |
| Let the operator name a group of volumes | An option that must be set is no fix, and `--flush-mode durable` already is one |

None of them covers two hosts.

**The attempt.** A prototype identified a client by its session, and another by its cgroup, with the markers unchanged. Each case ran once on real processes.

| Case | By session | By cgroup |
|---|---|---|
| One process has lost a flush, and a second that it has started writes to another volume | The write waits | The write waits |
| The same, if the second has its own session, as a daemon does | The write is acknowledged: the bug remains | The write waits |
| Two processes write to one volume each | `multi_volume_client`: flushes wait | The same |

The agent cannot tell these processes from two guests that one shell, unit or container has started. Such guests would lose `fast` mode, which the
brief requires, and the lost flush of one would stop the writes of the others. With their identity they would also share one reserved connection slot, so a
second guest could take the volume of the first after an agent restart. Two units with one `nbd-client` each would still not be related. The prototype was discarded.

**Test.** `tests/regression/test_lost_flush_order.py::test_guest_that_reaches_its_volumes_through_two_processes`, an expected failure.

**Review (model-labelled):** The argument holds across hosts: two unrelated clients send the same requests, so only
flushes that wait for the disks can order them, and that is `durable` mode. On one host it shows a conflict, not an
impossibility. The second design would keep the order there, at the cost of the isolation between volumes. Relating
processes by cgroup or session would cover some guests.

An independent reviewer (a model) read the later attempt. Its results support discarding those two identities, but the prototype was not kept, so
they were not repeated. The second design remains untried.

## Final fix

The [redesign](../guest-order.md) replaced the markers and their tests. `volume attach --guest ID` relates the volumes, and those of `nbd-client` and `nbdfuse` are related by default. Volumes on several hosts, or behind other undeclared processes, remain a limit.

**Test:** `test_guest_that_reaches_its_volumes_through_two_processes` and `test_volumes_of_two_nbdfuse_processes_are_one_guest`.
