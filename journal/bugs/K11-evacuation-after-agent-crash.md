# K11: `agent evacuate` dropped flushed writes after only the agent's process had died

**Found by** the developers (models), who had already recorded it.

**How it showed.** The host and its write buffers were intact, and an evacuation without `--force` gave them up.

**Cause.** Every failure of the probe counted as a dead host.

**Fix.** Only a running host refuses a connection. The command then fails unless it is forced, or no write can be lost: the agent has
recorded a complete save, or it ran on this host and its buffers are gone.

**Not covered.** A host that is cut off, or whose firewall drops packets for a closed port, looks dead; nothing can tell it from one that is.
A buffer file that another program deletes is lost at the next crash of the agent, as the manual says of a missing buffer.

**Cost.** A hypervisor that has rebooted without starting its agent, or a firewall that rejects the connection, needs `--force`.

**Test.** `tests/regression/test_forced_attach.py::test_evacuation_leaves_the_buffers_of_a_running_host[False]`.
