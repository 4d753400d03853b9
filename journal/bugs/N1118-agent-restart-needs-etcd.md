# N1118: An agent that restarts without etcd serves no guest

**Found by:** A developer (a model), by reading. **Open.**

**Cause:** A resume claims a new generation in etcd, and reads the members and their addresses there.

**Attempt:** Each claim also reserves the next generation, and a restarted agent uses that one. Only the model was written, `spec/reserved_generation.pml`. It holds with three rules:

| Counterexample | Rule |
|---|---|
| A second restart uses the generation again | The write buffer records its use first, so only one restart per outage is covered |
| An agent of 0.2.0 claims the reserved generation, and two writers share it: `without_reservation_in_all_agents` | Every agent skips a reservation |
| A source resumes after its handover, while the destination serves without a lease wait | A migration revokes the reservation |

**Why it is not built:** The second rule fails during a rolling upgrade. Recording the reserved generation as the volume's own would make old agents skip it, but they and the disks would then take the running writer for a fenced one.
The agent would also need a stored copy of each record and of the disks' addresses, which is a new format. And a resume with a silent member must mark it absent, so it would still wait for etcd.

**Test:** `KnownDoubleFaultTest.AgentThatRestartsWithoutTheMetadataStoreServesItsGuest` is expected to fail.
