# N1115: A forced attach discarded the flushed writes of a living host

**Found by:** The developers (models), as a limit. An independent tester (a model) reproduced it.

**Symptom:** A firewall separated a hypervisor from the controller and from its successor, while it kept saving on all disks. `attach --force` and a takeover discarded 8 to 13 flushed writes.

**Cause:** The owner's silence towards the successor was the only evidence.

**Fix:** The successor [asks through the disks](../drain-notice.md), in the function that forced attaches, takeovers and evacuations share.

**Cost:** A new request and an added field of replies; nothing is stored. If the owner has died less than 2 s before, the recovery starts up to 1.2 s later, and no longer overlaps the lease wait.
A living owner of an earlier release takes 10 s, and still loses its unsaved writes. After an abandoned attach, the owner acknowledges only stored writes for up to 2 min.

**Test:** `UnreachableOwnerTest`, and `spec/drain_notice.pml`.
