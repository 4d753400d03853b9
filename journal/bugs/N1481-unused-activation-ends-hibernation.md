# N1481: A clean shutdown after an unused activation costs a hibernated VM its memory

**Status:** open. The refusal is safe, and the disk is intact.

**Found by:** an independent tester (a model), who tried to break the fix of N1374.

**How it showed:** The disks of a hibernated Proxmox VM were activated without a write, as by `qm showcmd`. After a clean reboot of that node, or the evacuation of its stopped agent, the plugin refused the resume.

**Cause:** The record of a stopped attachment does not say whether it has written. `end_unbuffered_attachment` and `claim_volume` therefore assume that it has, and the VM's own attachment is no longer restorable.

**Fix, not built:** A field that `mark_attachment_stopped` sets for an attachment without writes. Clearing the restorable attachments at the stop instead would be unsafe for records that 0.2.0 has marked.

**Test:** `test_hibernated_vm_resumes_after_an_unused_activation_and_an_evacuation`, an expected failure.
