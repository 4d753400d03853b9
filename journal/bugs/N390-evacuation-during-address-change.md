# N390: An evacuation took the volumes of an agent that was starting at another address

**Found by:** A lead of an independent tester (a model), operator part, which a developer (a model) reproduced.

**Symptom:** For 3 s after an agent had started with another `advertise_host`, `agent evacuate` succeeded without `--force`, and gave up its write buffers.

**Cause:** Such an agent first challenges the holder of its name, and registers its address only when that has timed out. All probes went to
the old address, where they were neither answered nor refused by the host.

**Fix:** After the probes the command reads the agent's record again. It waits up to 5 s while a challenge is unanswered, and refuses if the addresses have changed.

**Cost:** If an agent has ended during its challenge, each evacuation takes 5 s longer. An agent that has not reached etcd has registered nothing, so no command can find its new address.

**Test:** `regression/test_evacuation_of_running_agent.py::test_evacuation_refuses_an_agent_that_starts_at_another_address`.
