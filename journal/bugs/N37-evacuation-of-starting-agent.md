# N37: `agent evacuate` took the volumes of an agent that was starting

**Found by** an independent tester (a model), migration part.

**How it showed.** An agent restarted with unsaved writes and could not reach etcd yet. `agent list` showed it as up, and an evacuation without `--force` discarded the writes.

**Cause.** One probe served two questions: whether an agent can take volumes, and whether it runs. A starting agent fails the first.

**Fix.** Any answer of the evacuated agent now requires `--force`. [K11](K11-evacuation-after-agent-crash.md) covers a dead process.

A tester of this fix (a model) found that an agent which restarted between the first probe and the check of its host passed both. That last check now also refuses an agent that answers.

**Cost.** None.

**Tests.** `test_evacuation_leaves_the_buffers_of_a_running_host[True]` and `test_evacuation_refuses_an_agent_that_returns_during_the_probes` in `tests/regression/test_forced_attach.py`.
