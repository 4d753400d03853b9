# N1374: Evacuating a stopped agent makes its hibernated VMs discard their memory

**Found by:** An independent tester (a model).

**Symptom:** A disk was still active when its agent stopped in order. After `firn agent evacuate`, the plugin refused the resume, although the content was unchanged.

**Cause:** `claim_volume()` calls `record_content_change()` for each attachment that it replaces, also for one with `stopped_epoch`.

**Fix:** The claim leaves a replaced attachment restorable if it has `stopped_epoch`, as a reboot of its host does. The lease wait and the change counter of mirrors are unchanged, and a write by the successor ends that state as usual.
The source of a pending migration is excluded, because `slot_resolver.cc` and `attachment_manager_migration.cc` use the same field to admit migrated guests. Fencing and the model therefore do not change.
Ending the attachment before the claim, as a reboot does, would have skipped the lease wait on the word of a record that may be outdated.

**Cost:** None.

**Test:** `test_hibernated_vm_resumes_after_the_evacuation_of_a_stopped_agent` in `tests/regression/test_proxmox_lifecycle.py`, and its counterpart for a crashed agent.
