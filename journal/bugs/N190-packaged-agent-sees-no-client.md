# N190: The packaged agent took every guest for an ended process

**Found by.** An independent tester (a model), clients part.

**Symptom.** Under the unit's settings, N26 and a part of N24 were back: after an agent restart a second writer was admitted beside an idle guest,
and a write could be saved although the flush before it was lost.

**Cause.** Their fixes look for the client in `/proc`, and `ProtectProc=invisible` hides other users' processes. The tests ran agent and client as one user.

**Fix.** The agent's unit shows all processes. If `/proc` hides them anyway, no client counts as ended.

**Cost.** The agent can list the host's processes. With `hidepid`, a client that exits before it has reconnected keeps its slot until `volume detach --force`.

**Test.** `tests/regression/test_packaged_agent.py`.
