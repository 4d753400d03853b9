# N332: An evacuation without `--force` took the volumes of a running agent

**Found by:** An independent tester (a model), operator part.

**Symptom:** An agent that had missed a key rotation was evacuated, and its flushed, unsaved write was lost. With only the link between the
operator's host and the hypervisor down, a healthy guest lost its disk.

**Cause:** Only the command probed the agent, and it took every error but a refused connection for a dead host.

**Fix:** A refused handshake counts as a response. Up to 16 of the destinations probe the agent too, through the new request `ProbePeerAgent`.
A failure to read the agent's address from etcd fails the command.

The other commands were read for the same mistake. `agent forget` accepts an agent with another key, but only one without volumes, and is
unchanged so that an excluded host can be removed. A forced attach or detach is explicit. `disk declare-lost` counts no silent disk as a remaining copy.

**Cost:** A destination that stops answering delays the command by up to 4 s. Agents of earlier releases do not probe. If the address of a dead agent
has passed to a daemon of another cluster, the command needs `--force`.

**Test:** `regression/test_evacuation_of_running_agent.py`.
