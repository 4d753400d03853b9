# N212: A framing violation released a write that depended on a lost flush

**Found by** a developer (a model), from a lead that came from reading the code.

**How it showed.** An NBD client had lost a flush of one volume. The agent closed its connection to another for a wrong magic number, and admitted its write after the reconnection.

**Cause.** As in [N181](N181-agent-disconnection-releases-write.md), a close by the agent counted as the client's own.

**Fix.** Whenever receiving fails while the peer's socket is open, the client's markers stay.

**Cost.** Such a client keeps its connection slot until it reconnects or exits.

**Test.** `tests/regression/test_lost_flush_order.py::test_write_waits_after_the_agent_has_closed_for_a_framing_violation`.
