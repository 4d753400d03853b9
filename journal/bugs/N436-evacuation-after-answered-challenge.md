# N436: An evacuation took an answered challenge for a dead agent

**Found by:** An independent tester (a model), review of the fixes of N390 and N370.

**Symptom:** An agent started at its registered address while `agent evacuate` waited for an earlier challenge. The command took its volumes without `--force`.

**Cause:** The fix of [N390](N390-evacuation-during-address-change.md) ended its wait with success as soon as no challenge was unanswered.

**Fix:** The command refuses if the agent has answered a challenge, or registered another boot, since the command began.

**Cost:** If the agent has died again since, the command must be repeated.

**Test:** `regression/test_evacuation_of_running_agent.py::test_evacuation_refuses_an_agent_that_answers_a_challenge_meanwhile`.
