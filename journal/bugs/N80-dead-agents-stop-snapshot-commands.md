# N80: Three dead agents stop every snapshot command

**Found by.** An independent tester (a model), backup part.

**Symptom.** Export, list, clone and rollback failed although two other agents worked.

**Cause.** The listing tried the first three registered agents only.

**Fix.** After the first failure it probes all agents, and tries those that answer.

**Cost.** Up to 2 s for the probe.

**Test.** `tests/regression/test_snapshot_requests.py::test_snapshot_commands_use_any_agent_that_responds`
