# The handover guard

After [N1522](bugs/N1522-outdated-destination-takes-volume.md), a handover needs evidence that the source's guest has not run since the switchover.
An NBD server sees neither the stop nor the resume of a guest, and libvirt calls no hook for either.

| Option | Result |
|---|---|
| The service cancels the migration when the source runs again | Kept for the cleanup. Alone it leaves a window, in which a busy guest writes on both hosts. |
| The vhost-user-blk session notices a restart after a stop under dirty logging | Not built. It covers no NBD disk, and a pause and resume during the copy looks the same. |
| The source's `stopped` hook confirms the attachment | Not built. The pause would include the exit of QEMU, or a whole post-copy phase, and never end without a Confirm call. |
| The service records the source's sequence number at libvirt's stop event | Not built. Requests still complete after that event, and the volume's record would change. |
| The agent pauses the volume and asks the service | Chosen. It serves both front ends, and changes neither the record nor an RPC. |

`spec/handover_guard.pml` shows that four rules are needed: the pause precedes the question, libvirt's cancelled phase counts as a resume, a later pause is no
evidence, and a marker outlasts the service.

Two first versions were wrong:

- The service cancelled with `volume detach --force`. If an approved handover completed between its read of the record and that command, it would end the new owner, and
  neither copy would have the volume. `volume cancel-migration` is one conditional transaction.
- Without a migration job, the guard approved only the pause reason "migration". A guest that was paused before an unconfirmed migration keeps its earlier reason, so its destination
  would have waited. The guard now asks QEMU for the state `postmigrate` in that case.
