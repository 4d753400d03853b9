# N1157: A hibernated Proxmox VM resumed on a disk that had lost writes

**Found by:** An independent tester (a model).

**Symptom:** The host failed after the hibernation and before the writes were saved. The activation succeeded, so the old memory ran on an older disk.

**Cause:** The plugin only warned of a lost attachment, and `qemu-server` loads a state without a check of the disks.

**Fix:** Each activation records its attachment in the volume's label `proxmox-attachment`. While the VM's configuration has a `vmstate`, an activation requires that this attachment
is live on the node, or restorable. The new attachment must have the next generation. An attachment of another node is ended with its writes, and never taken over.
[The options](../proxmox.md#hibernation) include two that fail.

**Cost:** One `volume set` for each new attachment. A VM whose node has died before its deactivation needs that node or `firn agent evacuate`. A disk that is named after another VM is not checked.

**Test:** `test_hibernated_vm_does_not_resume_on_another_content` and `test_hibernated_vm_resumes_on_any_node` in `tests/regression/test_proxmox_lifecycle.py`.
