# N1205: A failed libvirt migration left an incoming attachment

**Found by:** An independent tester (a model).

**Symptom:** The destination's agent restarted between two attaches of the `migrate` hook. The first attachment stayed, so the service could not resume the guest after a later crash of its agent.

**Cause:** The hook cancelled once, and the service repeats only the detach of a released owner.

**Fix:** The hook marks all unprepared owners as released before it detaches the first.

**Cost:** None.

**Test:** `test_service_cancels_a_migration_whose_hook_could_not` in `tests/regression/test_libvirt_incoming.py`.
