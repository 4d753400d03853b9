# N372: `agent evacuate --to` took the volumes of a running agent

**Found by:** An independent tester (a model), review of the fix of N332.

**Symptom:** With only the link between the hypervisor and the destination down, the command succeeded on the destination's host without `--force`.

**Cause:** Only the destinations probed the agent.

**Fix:** The other responding agents probe it too, up to 16 in all.

**Cost:** With `--to`, another agent that does not answer delays the command by a probe timeout.

**Test:** `regression/test_evacuation_of_running_agent.py::test_evacuation_refuses_an_agent_that_only_another_agent_reaches`, with `--to`.
