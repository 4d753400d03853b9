# N160: Without a controller, each agent restart granted the quota again (partly fixed)

**Found by:** An independent tester (a model), clients part.

**Symptom:** With the controller down, a project at its quota grew again after each restart of its agent.

**Cause:** The agent derived a volume's limit from the records of the project's other volumes. A record has the charge at the last
clean detach, so all that attached volumes had written counted as free.

**Fix:** The agent asks the agents of the other attached volumes for their charges, with the request that the controller uses.

**Still open:** Only a controller lowers limits, so the new share adds to the unused shares of the other volumes. A volume whose agent
does not answer, or is still recovering it, counts as at its last detach. Waiting instead would make a guest below its quota depend on
the controller or on another host. Neither case has a test.

**Cost:** Without a controller, one request per pair of attached volumes of a project. A silent agent delays growth by 1 s more.

**Test:** `test_agent_restart_without_a_controller_keeps_the_quota` in `tests/regression/test_tenant_limits.py`.
