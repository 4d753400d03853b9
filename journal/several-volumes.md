# One guest, several volumes

[A later design](guest-order.md) has replaced this one.

## Problem

In `fast` mode each volume recovers to its own prefix. A database flushes its log on one volume and then writes its data on
another. If the log's disks stall and the host fails, the data survives without the log: a state that the guest could
never have produced. The manual only warned. `test_power_loss_leaves_no_data_without_its_flushed_log` shows it on
release 0.1.0: the log recovers to 0 and the data to 1.

## Who is one guest

| Option | Verdict |
|---|---|
| A group that the operator declares | Wrong by default |
| The libvirt domain | Misses plain QEMU, and hot plug, for which libvirt calls no hook |
| `SO_PEERCRED` with the start time from `/proc` | The unit hides other users' processes (`ProtectProc`) |
| The inode of `SO_PEERPIDFD`, and the PID before Linux 6.9 | Chosen. The inode is unique across namespaces until a reboot. A reused PID, or PID 0 for a peer outside the namespace, only merges two clients, which costs latency and no safety |

## Where the state lives

A table in the agent's memory was the first idea. It fails twice. A host can run two agents. And QEMU reconnects to each disk
only at its next request, so after an agent restart one volume can take writes while the other is still recovering
its buffer of flushed writes. Marker files in one tmpfs directory cover threads, agents and restarts with one mechanism, and
the simulator already models such files.

- A volume counts from its first write, not from its connection. A guest with an unused second disk, or a copy from one volume to
  another, keeps early flushes.
- The `early_flush` marker is held while flushes keep coming, so a flush costs no system call. Its holder lists one small
  directory every 20 ms. That bounds the one-time delay of the first write to a second volume.
- Whether a flush waits is decided after admission. Decided before, a flush that was queued during the switch would be acknowledged
  early after the marker had gone (`FlushInAdmissionQueueWaitsIfSecondVolumeArrives`).
- A migration can overtake the switch: the guest writes to the second volume on the destination while the first still has early
  flushes on the source. So an incoming attachment holds an `early_flush` marker, and asks its source to confirm them.
- If the first volume is lost while the write to the second waits, the write keeps waiting. A later connection may write:
  a marker that blocked a process for good would hang a tool that serves many volumes, or the next owner of a PID.

## Waiting flushes, or held entries

The alternative keeps early acknowledgement, and holds a volume's log entries until the epochs that the client had flushed on its
other volumes are stored. It was not built. Release 0.1.0, which orders nothing, bounds its speed from above.

One libnbd client in Python commits a 4 KiB write and a flush on the log volume, at depth 1. Every disk has an injected delay of 5 ms,
without which the load of the host (70 runnable processes on 32 cores) hid all differences. Commits per second, three alternating runs of 2 s:

| Write and flush on the data volume | 0.1.0, `fast` (upper bound) | Waiting flushes | `durable` |
|---|---|---|---|
| Never | 3,973, 3,867, 3,885 | 3,390, 4,078, 3,368 | 84, 85, 84 |
| After every 100th commit | 4,574, 3,532, 3,706 | 84, 85, 85 | 84, 84, 84 |
| After every commit | 2,160, 2,765, 1,871 | 42, 44, 43 | 42, 42, 43 |

The first write to the second volume took 21 to 22 ms.

By derivation, not measurement: held entries cost one store for each change of volume after a flush, because each side waits for the
other. So the last row would stay at about 43, once the undurable limit is reached. The middle row could approach its bound, and
that is the pattern of a database, or of a root disk beside a data disk. There the design is worth building.

### The design, and why it is still not built

Each volume publishes, in shared memory, the boot-clock time of its oldest acknowledged flush that is not durable. An operation may enter a log entry once
its admission time precedes that time on every other volume of its client. The oldest operation of a client is never held, so there is no cycle.

| Event | What it needs |
|---|---|
| Agent restart | The admission time of each operation in the write buffer, which is a new format. Without it, each of two resuming volumes would have to wait for the other |
| Other threads and agents | A wake-up across processes, or polling, which adds its interval to each change of volume |
| One volume stalls | The others stop too within 2 s, by P3. So do their `volume sync`, detach, snapshots and SIGTERM |
| One volume is lost, or taken by force | The others hold acknowledged writes that must never be saved, so their attachments must end too. A forced attach of a data disk would then lose writes on the root disk |
| Migration | The volumes move one at a time, so the destination would have to hold entries for flushes on another host |

The fourth row decided it. Waiting flushes lose nothing in that event, and held entries turn the loss of one attachment into the loss of all. That needs
the volumes of a client to be one unit of attachment, recovery and migration, and a checker for that unit. No speed was measured beyond the bound above.

## A wrong measurement

With disks of 1 GiB, 0.1.0 also made only 44 commits per second. Small disks grant little reserved space, and then every
operation waits in either mode. The table uses sparse disks of 32 GiB.
