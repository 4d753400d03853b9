# N1370: A hibernated Proxmox VM resumed on a disk that another VM had written

**Found by:** An independent tester (a model).

**Symptom:** Another VM used a disk of a hibernated VM through the plugin. The old memory then ran on the changed disk.

**Cause:** Each activation moved the label `proxmox-attachment` to its own attachment, which ended as restorable. A live local attachment passed without a check of its writes.

**Fix:** The modification time of the VM's configuration identifies a hibernation. An activation stores it in the label `proxmox-hibernation`, with the attachment that it has verified, which must stay restorable.
A live attachment that has written after that time is recorded there as `changed`.
Keeping `proxmox-attachment` unchanged during a hibernation would refuse the next hibernation of the resumed VM, because the plugin gets no call when a resume completes.

**Cost:** One more `volume set` for each disk of a resume. The TPM state and the UEFI variables are exempt, because a resume that fails may have rewritten them.

**Still open, by reading:** Such a write is missed if the VM's configuration changes afterwards. In the attachment that the hibernation has left active, it is also missed within the first second,
or if the agent restarts or the attachment ends without the plugin's deactivation.

**Test:** `test_hibernated_vm_does_not_resume_after_a_write_by_another_vm`, and the expected failure `test_hibernated_vm_does_not_resume_after_a_write_and_a_config_change`, in `tests/regression/test_proxmox_lifecycle.py`.
