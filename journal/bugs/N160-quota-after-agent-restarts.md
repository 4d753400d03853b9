# N160: Without a controller, each agent restart granted the quota again

**Found by:** An independent tester (a model), clients part.

**Symptom:** With the controller down, a project at its quota grew again after each restart of its agent.

**Cause:** The agent derived a volume's limit from the records of the project's other volumes. A record has the charge at the last
clean detach, so all that attached volumes had written counted as free.

**Fix:** The agent asks the agents of the other attached volumes for their charges, with the request that the controller uses.
It then lowers their limits to equal shares of what is left. The request names the limit that it replaces, so it overrides no later one.

**Still open:** A volume whose agent does not answer, or is still recovering it, counts as at its last detach. Only that agent and a
controller know more. Waiting instead would make a guest below its quota depend on the controller or on another host.

**Cost:** Without a controller, up to two requests per pair of attached volumes of a project. A silent agent delays growth by 1 s more.
A volume does not get its share back until a controller runs.

**Test:** In `tests/regression/test_tenant_limits.py`, `test_agent_restart_without_a_controller_keeps_the_quota` and
`test_attach_without_a_controller_lowers_the_shares_of_other_volumes`.
`test_attach_without_a_controller_counts_the_volume_of_a_silent_agent` is expected to fail.

**Closed** by [the quota on provisioned size](../provisioned-quota.md), which replaces this mechanism. Test: `regression/test_provisioned_quota.py::test_silent_agent_and_absent_controller_change_no_limit`.
