# Write order across a guest's volumes, with early flushes

## Problem

[Waiting flushes](several-volumes.md) kept the order, but a second volume cost a guest all early flushes. Six kinds of marker file tracked who had to wait. They recorded
no epoch, so nothing could tell a saved flush from a lost one (N222, N318, N384), and they inferred a guest's lifetime from connections (N300, N364, N434).

## Options

| Option | Verdict |
|---|---|
| Flushes wait | The earlier design; its numbers are below |
| Hold log entries until their dependencies are stored | Not built: the loss of one attachment would lose the acknowledged writes of all others |
| A write waits before its acknowledgement | Chosen. Nothing acknowledged has an unsaved dependency. It was modelled first, in `spec/guest/` |

`bench/run_guest_order.py --seconds 2`, alternately three times, with 5 ms per disk operation (about 13 ms per store) and a load average near 60 on 32 cores:

| Per second | 77667fd | Now | Now, on one volume |
|---|---|---|---|
| Commits 1 ms apart, every 100th also on a system disk | 70, 70, 75 | 561, 586, 610 | 720, 730, 740 |
| The same without a pause | 80, 71, 74 | 1,800, 1,736, 1,750 | 4,518, 4,390, 5,964 |
| `pgbench` with WAL and data apart | Not measured: it did not relate two `nbdfuse` | 1,200, 988, 817 | 1,229, 933, 1,063 |
| Commits on both volumes | 39, 38, 39 | 38, 40, 38 | |
| Writes at depth 1 beside commits | 9,240, 9,122, 8,253 | 58, 60, 55 | 8,977, 9,225, 9,022 |

Without a pause the guest keeps only 29 to 40%: 100 commits take about 20 ms, and the two changes of volume need two stores. No design that waits before the acknowledgement reaches half there.

## Decisions

- **One table per host, one slot per attachment.** A file per process would need a lock for its removal, and a paused agent would hold that lock. Slots are claimed by compare-and-swap,
  and each field carries the slot's incarnation, so a paused agent cannot change a reused slot. Records are derived by a scan whenever a version counter changes.
- **FIFOs, not futexes.** io_uring waits for a futex only from Linux 6.7 on. A lost signal costs one poll interval of 20 ms. Only an attachment with peers has a FIFO.
- **A vhost-user write is copied only if it has peers.** The first plan checked for peers on arrival and did nothing else. That is wrong if a peer appears while the write waits
  for admission, and the guest then changes the page. Such a write now sets a flag that peers treat like a seal. The copies of one attachment are limited to 32 MiB.
- **A loss ends for a process that opens a new attachment of the lost volume**, but only in attachments that it opens later. It has then seen the rollback. Otherwise a long-running tool could never write again.
- **The seal is a lease.** The first plan ended it when etcd showed no migration. The model found a hole: a cancellation changes only etcd, so the destination can miss it while QEMU completes the migration.
  A confirmation by the destination would close that, but a dead destination, the usual cause of a cancellation, would then slow the guest for good.
- **After a cancellation, each write on the destination asks the source to save.** One save is not enough, because the destination cannot tell whether the guest has switched over.
- **The seal reuses `ForwardFlush`.** An agent of 77667fd treats it as a seal of that one volume, which is as safe as `durable` mode. Either way, such a source does not
  cover a volume that the guest has unplugged if the guest's first write on the destination goes to a volume that the source never had.
- **A converted `early_flush` marker has no epoch**, so the first write that depends on it makes that attachment save everything once.

## Costs

- A write beside continuous commits on another volume takes one store.
- A loss blocks the whole guest until an operator detaches its volumes. For mapped volumes, that is all of a project's on the host.
- A connection scans the table several times. A process that has connected to an attachment joins its record, so a tool with a lost flush blocks the attachments that it opens until they are detached.
- If one of two agents of a host stops while a guest runs on both, a reboot shows its attachment as lost, although it saved everything.

## The simulator's checker

`firn_simulate --only-guests` detects all five removed waits of `mutation_table.py`: that of a write in 5 of 22 seeds, and the others in 1 to 10 of 1,000.
The first version missed two in 1,000 seeds. A new process's wait matters only for a volume that the old process lacked, and a handover's only for a volume that was unplugged before the migration began.
