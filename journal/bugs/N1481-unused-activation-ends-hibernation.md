# N1481: A clean shutdown after an unused activation cost a hibernated VM its memory

**Found by:** an independent tester (a model), who tried to break the fix of N1374.

**How it showed:** The disks of a hibernated Proxmox VM were activated without a write, as by `qm showcmd`. After a clean reboot of that node, or the evacuation of its stopped agent, the plugin refused the resume.

**Cause:** The record of a stopped attachment did not say whether it had written. `end_unbuffered_attachment` and `claim_volume` therefore assumed that it had, and the VM's own attachment was no longer restorable.

**Fix:** A stop without writes records its generation in `unwritten_generation`. Every resume, also by 0.2.0, starts another generation. Clearing the restorable attachments at the stop instead would be unsafe for records that 0.2.0 has marked.

**Cost:** One more field in the record of such a volume.

**Test:** `test_hibernated_vm_resumes_after_an_unused_activation_and_an_evacuation`.
