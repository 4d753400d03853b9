# N181: A disconnection by the agent released a write that depended on a lost flush

**Found by** an independent tester (a model), clients part.

**How it showed.** A vhost-user-blk guest had lost a flush of one volume, and its write to another waited. The agent restarted while the guest was paused, and that write was saved.

**Cause.** The agent ends the connection of a paused guest whose requests have completed. That counted as a close by the client, which removes the evidence of the loss.

**Fix.** Whenever a vhost-user session that has received a message ends while the peer's socket is open, the client's markers stay, as after a restart.

**Cost.** Such a client keeps its connection slot until it reconnects or exits. [N212](N212-framing-violation-releases-write.md) does the same for NBD.

**Test.** `tests/regression/test_lost_flush_order.py::test_write_waits_after_the_agent_has_disconnected_a_paused_guest`.
