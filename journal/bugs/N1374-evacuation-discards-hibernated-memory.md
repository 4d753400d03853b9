# N1374: Evacuating a stopped agent makes its hibernated VMs discard their memory (open)

**Found by:** An independent tester (a model).

**Symptom:** A disk was still active when its agent stopped in order. After `firn agent evacuate`, the plugin refused the resume, although the content was unchanged.

**Cause:** `claim_volume()` calls `record_content_change()` for each attachment that it replaces, also for one with `stopped_epoch`.

**Fix:** None yet. Such an attachment could keep `has_current_content`, but `slot_resolver.cc` and `attachment_manager_migration.cc` also use that field to admit migrated guests.
The change therefore needs the model and the simulator first. Starting the agent instead of evacuating it keeps the memory.

**Test:** The expected failure `test_hibernated_vm_resumes_after_the_evacuation_of_a_stopped_agent` in `tests/regression/test_proxmox_lifecycle.py`.
