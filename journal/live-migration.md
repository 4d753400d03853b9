# Live migration

## Problem

QEMU opens the disk on the destination while the source runs. An attach fenced the source, so a guest
could not move. Required: a pause under 200 ms for an aged volume, never two writers, and never a guest
on a rolled-back disk.

## What QEMU and libvirt do

Read in QEMU 7.2.0 and 11.1, and libvirt's `qemu_migration.c`, `qemu_process.c` and `hooks.rst`.

- The destination connects at start-up and reads sector 0 (`guess_disk_lchs`), long before the
  switchover. So a read says nothing about which side runs.
- The source's `vm_stop` drains and flushes. The NBD driver implements `flush_to_os`, so that flush is
  sent even if nothing was written. It looks like any flush of the guest.
- The NBD driver has no hook for inactivation or activation. **Nothing on the wire marks the
  switchover**, nor the `cont` after a failure.
- Both sides flush when they exit (`vm_shutdown`), including a destination whose guest never ran. So a
  flush must not move ownership. With `reconnect-delay`, a closed socket makes that flush wait, so the
  source's endpoint must outlive its ownership.
- libvirt's `migrate` hook runs on the destination, can rewrite the XML, and precedes `prepare`. No hook
  runs at the switchover. `release` runs on the source after a success, and on the destination after a
  failure. A hook must not wait for a call into libvirt.

## When ownership moves

| Option | Verdict |
|---|---|
| An explicit command at QEMU's `pause-before-switchover` | libvirt has no hook there. Rejected |
| The destination's first request of any kind | The geometry probe would fence a running guest. Rejected |
| Forward reads *and* writes until the source disconnects | Two running guests would both write, and forwarded writes need exactly-once delivery across crashes. Rejected |
| Forward reads; the first write or a detach of the source moves ownership | Chosen. Until a write exists, nothing distinguishes the two sides, so a cancellation needs no step at all |

I considered refusing a handover while the source has unflushed writes, as evidence of a running guest.
It misses an idle guest, and a wrong refusal kills a correctly migrated one. Not built.

## Safety

- The transfer is one transaction, by the source: release and claim in two steps would leave a state
  without an owner, in which a third attach could write before the guest continued.
- The destination then resumes its attachment as a restarted agent does. Fencing, recovery and the lost
  state needed no new rule.
- No lease wait: the source is paused from before its drain until it has read the outcome. A timeout is
  not an outcome. A record without the incoming attachment is, because its revision has changed.
- An incoming attachment ends with any unclean end of its source. Making the source's flushes durable
  during a migration would let the guest survive a loss of the source's host in the short time before
  its first write, but only by trusting the client to have flushed, and would slow it for minutes.
- `--migrate-from` takes the source's id. Otherwise a guest that is paused on a lost attachment could be
  migrated into the attachment that replaced it. The hook's XML is constant, so the id travels in the
  live metadata.
- Deletion and repair are unchanged. The preload reads immutable chunks without pins, and skips those
  that were deleted. The reused root deletes nothing and publishes no manifest, which is the state of
  any writer that crashed after a root.

Found while writing the simulator's guest: a write that waited in the paused volume failed, and a later
flush on the retired endpoint succeeded. Such an endpoint now refuses flushes too.

## The pause

First version: plain detach checkpoint, plain recovery. On a loaded machine, with 56,000 extents and
30,000 map pages (a full 500 GB volume has about 100,000 extents), it took 146 to 160 ms:

| Step | ms | Change |
|---|---|---|
| Source: changed pages and directory rows | 16 to 22 | Changes only, no page rewrites (already in these figures) |
| Source: write the directory | 23 | |
| Source: root and manifests | 15 to 19 | Returns at the root; manifests follow |
| Destination: fence | 2 to 5 | Connections are opened beforehand |
| Destination: read the directory | 23 | |
| Destination: its own checkpoint | 40 to 44 | Commits the same directory; the checkpoint follows in the background |

A checkpoint that is running at the switchover adds its remainder, so the source postpones optional ones.
My first plan was the opposite, frequent checkpoints to keep the last one small; with delta pages the
last one is bounded by the page count anyway. A silent server cost recovery's grace period of 500 ms; the
destination now probes the disks during the migration, and waits 30 ms if one is silent.
[docs/internals/migration.md](../docs/internals/migration.md#pause) has the result.
