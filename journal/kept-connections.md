# Connections that survive an agent restart

**Problem.** Every restart closed QEMU's connection, and QEMU 7.2's reconnection caused [N3](bugs/N3-lost-dirty-log.md), [N32](bugs/N32-save-across-restart.md),
[N62](bugs/N62-stopped-device.md), [N256](bugs/N256-failed-handshake.md) and [N253](bugs/N253-idle-nbd-guest-cannot-migrate.md). Each workaround left a remainder,
because the agent cannot act while it is down. Now a second process keeps the descriptors, and that code of QEMU does not run.

## Who keeps the descriptors

| Option | Result |
|---|---|
| systemd's descriptor store | `systemctl stop` empties it, it drops duplicate descriptors, and `firn dev` has no systemd. Not built |
| A proxy that speaks the protocols | Its own upgrade has the same problem, and NBD data would cross it. Not built |
| **A holder that only stores descriptors** | Chosen. It has four requests, and needs no restart at an upgrade |

The holder accepts each vhost-user connection, at the agent's request. Otherwise a kill between `accept` and the store would close it, which is N256.

The agent awaits no acknowledgement of a store. A sent descriptor is in the holder's receive queue, which outlives the sender, and the holder reads its clients in the
order of their connections. Each descriptor has a number that the state names, so one that the holder has lost closes the connection instead of being mistaken for another.
A holder that was paused can list connections that have ended. The agent therefore empties their state files, which all copies of a descriptor share.

## Exactly one reply

A duplicated reply disconnects QEMU, and an omitted one hangs it. No counter in user space changes together with a system call, but `recvmmsg` and `sendmmsg` write
`msg_len` before they return. With the `mmsghdr` in the shared slot, the kernel keeps the journal. Header and payload are separate steps, so a partial message needs no special case.

**Wrong guess:** that `MSG_PEEK` returns the descriptors of the peeked bytes. If those have none, Linux goes on to the next queued buffer, and returns its descriptors with no byte.
A front end that sent two messages without waiting got "1 regions and 2 descriptors". Descriptors now count only at a message's first byte, and only if the message declares them.

## NBD

| Option | Result |
|---|---|
| Journal every receive and send | Survives crashes, but takes the payloads out of io_uring and the offload threads, on the main path. Not built |
| Park a connection in the holder while it is idle | Would cover N253 after a crash at no cost to a busy client. Whether a crash disconnects would depend on timing. Not built |
| **Hand over at SIGTERM** | Chosen. The agent interrupts its receive, finishes the complete requests, and stores the received part of the next |

Replaying unfinished requests would need no wait, but could apply a write after a later one that was acknowledged. So a connection whose requests take over 5 s is closed as before.

## What remains without the holder

The log tag, the full dirty mark, the `.silent` marker and the watch for a paused guest stay, for a host whose holder and agent are both down. The tag has 14 bits, and one copy in 16,383 passed it.
A QEMU that has read the configuration on this connection is new, and can have no tag of its own, so any tag now blocks it. The 14 bits decide only if the destination's QEMU has reconnected too.

## Costs

- While the agent is down, QEMU's main loop blocks in every command that sends a message. `holder.outage_timeout` bounds that.
- An NBD client waits for a stopped agent instead of failing.
- Agent and holder each keep a descriptor for every memory region and event of a guest, and 128 KiB of sparse state per connection.
- A message takes two peeks and two `recvmmsg` calls. A guest's request takes no further work; its speed was not measured again.
- A guest therefore cannot be paused or saved during an outage, and a new QEMU waits until its volume has resumed.
- A holder that stops reading can block an agent thread once for 200 ms, and delays one new vhost-user connection by 2 s.

## Tests

`tests/regression/test_kept_connections.py` kills the agent at each step of each message of a device's start and stop. `test_kept_guests.py` has QEMU guests that
boot under such kills, and that pause, migrate and are saved during outages. The earlier tests of reconnection run with the holder killed.
In one run, 60 idle devices and a writing guest with 64 queues kept their connections through 40 rounds of restarts of the agent and the holder, which had 501 descriptors before and after.
