# N304: A guest stayed paused after a failed save

**Found by:** An independent tester (a model), clients part.

**Symptom:** The agent crashed, the guest paused, and `virsh managedsave` failed. The guest was not resumed when the agent returned.

**Cause:** The fix of N257 skipped every QEMU in the state `postmigrate`. A paused guest also enters that state if a save or migration fails in its last step.

**Fix:** The service resumes such a guest if `query-migrate` reports `failed` or `cancelled`. libvirt then keeps no image and starts no destination.

**Cost:** None known. Only the failed save was run; the same for a migration follows from how libvirt handles a failure.

**Test:** `test_service_resumes_a_guest_whose_save_failed_while_its_agent_was_down` in `tests/regression/test_libvirt_hot_plug.py`.
