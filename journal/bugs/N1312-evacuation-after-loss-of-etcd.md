# N1312: a dead hypervisor could not be evacuated after a loss of etcd

**Found by:** an independent tester (a model).

**How it showed.** `firn status` advised `agent evacuate`, which failed with `not_found`, also with `--force`.

**Cause.** Only an agent writes its record, and the command required one.

**Fix.** `--force` evacuates an unregistered agent that volume records name. Without it the command explains that, because without an address nothing proves the host down.
A takeover stays refused for the same reason.

**Cost.** None.

**Test.** `test_agent_that_etcd_has_lost_is_evacuated_by_force` in `tests/regression/test_evacuation.py`.
