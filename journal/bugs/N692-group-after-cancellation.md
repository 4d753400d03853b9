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
| The attachments that existed at the cut are detached | Misses a volume that is attached later, and slows or blocks a later single-process guest on one of those attachments |
| The first process has exited, and no other is a member of the group's live slots | Chosen. `collect_ended_slots()` then removes the slot from the group. An admission calls it before the process joins, so a later guest is independent |

If the source is on the same host, the group already has its slots, and nothing is shared. Otherwise the source's own process would ask itself for a save before each write.

## Tests

`spec/guest/cancellation.pml` with `GROUP` has 16,644 states and three mutations. Three tests of `DeclaredGuestMigrationTest` failed before the fix.
Two more check that a later guest is independent, and one restarts the destination's agent.

## Costs

- A process with that guest id that connects before the dependency has ended counts as part of the guest. Each of its writes asks the source to save, until the source's attachment ends.
- A process that first connects after all others of its guest have exited counts as a later guest, and does not wait.

An independent review (by a model) noted that the model keeps the dependency longer than the code, until the second process exits. The volumes of a project that a host maps with
`nbd-client` are a group too, so they can wait for the source of an unrelated one.
