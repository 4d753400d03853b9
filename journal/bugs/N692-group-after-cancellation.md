# N692: a guest of several processes after a cancelled migration

## Problem

A guest with `--guest` resumed on the destination of a cancelled migration. The saves that it needed from the source belonged to the incoming slot's members,
so only the process that had that attachment open waited. A write through another process could survive without a flush on the source.

## Fix

`GuestTable::list_peers()` gives every process of the group the dependencies of an incoming slot's members. That also covers a destination that has missed the cancellation,
and a close without a valid seal. No field or message changes.

| End of the dependency | Verdict |
|---|---|
| The first process exits | Unsafe: it can exit because its connection was cut, while the guest continues in the others. The model's `without_group_after_exit` |
| The attachments that existed at the cut are detached | Misses a volume that is attached later |
| The first process has exited, and no other is a member of the group's live slots | Chosen at first. But a process that first connected after all others had exited counted as a later guest, and did not wait. The model hid that, because it kept the dependency longer than the code |
| The first process has exited, and the group has no live slot | Chosen. An attachment calls `collect_ended_slots()` before it adds its slot, so a later guest is independent once the earlier one's volumes are detached |

If the source is on the same host, the group already has its slots, and nothing is shared. Otherwise the source's own process would ask itself for a save before each write.

**N750**, found beside it: a clean detach of the source counted as a save, although one that is not restorable may have left flushes of the guest's other volumes unsaved.
Only a restorable one now ends the dependency; see `DetachOfASourceThatHasLostAFlushAdmitsNoWriteAfterACancellation`.

## A source of 77667fd

That release accepts `ForwardFlushRequest`, but ignores its scope and saves one volume. Its reply lacks `supports_scope`, so the destination marks the seal as partial.
A write to a volume that is not migrating then calls `save_source_host()`: it syncs every volume of the source's host, and requires `closed_volume_flushes` to be `saved`.
A migrating volume needs none of that, because its own handover saves those flushes.

## Tests

`spec/guest/cancellation.pml` models both parts. `DeclaredGuestMigrationTest` covers the processes of a guest, and `EarlierSourceTest` a mock of the earlier source.

## Costs

- A later guest that reuses the id and the attachments counts as part of the first. Each of its writes asks the source to save, until the source's attachment ends.
- The volumes of a project that a host maps with `nbd-client` are a group too, so they can wait for the source of an unrelated one.
- Beside a source of 77667fd, each write to a volume that is not migrating lists the records in etcd and syncs that host's volumes.
  That took 24 ms instead of 0.06 ms on a loaded host. A stalled volume or a dead agent there can block such writes until the source ends. Agents count as one host only if they advertise the same address.
