# N1370: A hibernated Proxmox VM resumed on a disk that another VM had written (partly fixed)

**Found by:** An independent tester (a model).

**Symptom:** Another VM used a disk of a hibernated VM through the plugin. The old memory then ran on the changed disk.

**Cause:** Each activation moved the label `proxmox-attachment` to its own attachment, which ended as restorable. A live local attachment passed without a check of its writes.

**Fix:** An activation during a hibernation ends the attachment that the hibernation has left active. It stores the hibernation's id in the label `proxmox-hibernation`, with the attachment that it has verified, which must stay restorable.
A deactivation that finds writes sets the label to `changed`, until the VM has booted. The id is that of the volume with the memory, which each hibernation allocates anew. If that is on another storage, it is the modification time of the VM's configuration.

| Alternative | Result |
|---|---|
| Keep `proxmox-attachment` unchanged during a hibernation | Refuses the next hibernation of the resumed VM, because the plugin gets no call when a resume completes |
| Reuse the active attachment, and compare its last write with the configuration's time | Built first. It missed the first second, trims, an agent's restart and a `volume detach`. The comparison remains for a client that connects without the plugin, with all of these gaps but the trims |
| Refuse every activation that is not the owner's start | The plugin gets no caller. The title of the worker process would tell, but is no interface |

**Cost:** One `volume status` for each activation. A resume takes another, and a detach if the disk had stayed active. The TPM state and the UEFI variables are exempt, because a resume that fails may have rewritten them.

**Still open:** With the memory on another storage, a write is missed if the hibernated VM's configuration changes before the plugin has deactivated that disk. The plugin then sees the same calls and configurations as for a resume and a second hibernation.
A client that connects without the plugin has the gaps of the table's second row.

**Test:** The tests `test_hibernated_vm_does_not_resume_after_*` in `tests/regression/test_proxmox_lifecycle.py`. One case of `..._a_config_change_during_a_write` is expected to fail.
