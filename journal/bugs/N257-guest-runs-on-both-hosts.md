# N257: The service ran one guest on both hosts

**Found by.** An independent tester (a model), review of the fix of N252.

**Symptom.** A guest that an I/O error had paused was migrated, and `virsh` lost its connection before the confirmation. Both copies were resumed, and in 5 of 9 runs
the destination read blocks that the source had written meanwhile.

**Cause.** libvirt ended the source's job and kept the reason "I/O error", which the service trusted. Since N252 it also resumes the destination.

**Fix.** The service asks QEMU too, and never resumes one in the state `postmigrate`.

**Cost.** Each such resume taints the domain. A guest with an I/O error whose migration failed after the copy, or whose memory was saved to a snapshot, must be resumed by the operator.

**Test.** `tests/regression/test_libvirt_resume_state.py`, with substitutes for libvirt and QEMU.

## A resume that waits behind a migration

**Found by.** A further independent tester (a model), review of that fix.

**Cause.** libvirtd queues `virsh resume` behind a migration that begins after the service's check, and executes it when the migration's client disconnects.
The `suspend; resume` that restarts a silent vhost-user-blk device had the same race.

**Fix.** While either command runs, the service reads the domain's job every 50 ms, and aborts an outgoing migration. The queued resume then continues the only copy.

**Cost.** A migration that begins during that one call of virsh fails, and must be repeated.

**Test.** `test_migration_that_overtakes_a_resume_is_aborted`, on libvirt 9.0, for both commands. The tester's script, timed to the service's `resume`,
ran both copies in 3 of 3 runs before the fix, and in 0 of 3 after it.

## The abort was not atomic with the check

Both copies still ran if the service ended or stalled until QEMU had completed the whole migration, and the client also disconnected.

**Fix.** The service blocks the migration of each attachment in etcd before it resumes. That transaction fails if an incoming attachment exists, and opening one fails
while the block exists. A file names the blocks, and virsh inherits a lock, so a new service removes them only after an orphaned virsh has ended. (The service has since come to [call libvirt itself](../current-versions.md), so that the lock ends with it.) If the outcome is unknown,
it also waits 35 s, beyond the time for which libvirtd keeps a command queued. A block has no lease, because a lease can expire while virsh is stalled.
The abort remains for domains that have only snapshots, and for destinations of an earlier release.

**Cost.** Two etcd transactions per volume and resume. A guest is not resumed while etcd is down, or while a failed migration has left an incoming attachment.

**Test.** `test_migration_fails_while_a_resume_is_pending`, also with a killed service, `test_guest_is_not_resumed_while_a_migration_has_opened_its_volume`, and `spec/guest_migration.pml`.

| Alternative | Result |
|---|---|
| `cont` through the monitor | libvirt does not queue it. But QEMU refuses it only in `finish-migrate`, and QEMU 7.2 ran a guest in `postmigrate` when tried. A late `cont` would run the source even of a confirmed migration or of a save. |
| A mark in the domain's metadata, for which the destination's hook refuses the migration | Not built. libvirt orders it with a migration, but `migrate --xml` and an earlier hook ignore it. |
| A migration blocker in QEMU, such as an unused VMDK node | Not built. It would be atomic, but fail saves too, and a blocker that outlives the service would fail every later migration and save. |
