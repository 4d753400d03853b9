# N50: a renamed agent answered for its old name

**Found by** an independent tester (a model), reports part.

**How it showed.** The old name was `up`, `agent evacuate` and `agent forget` refused it, and `volume attach --agent OLD` attached to the new agent.

**Cause.** Probes and requests used only the address.

**Fix.** Agents answer `GetAgentName`. Commands that name an agent ask first, and treat another name as an agent that does not run. An
agent of an earlier release tells no name, and is trusted as before.

**Cost.** One more round trip for those commands.

**Test.** `tests/regression/test_agent_identity.py::test_renamed_agent_does_not_answer_for_its_old_name`.
