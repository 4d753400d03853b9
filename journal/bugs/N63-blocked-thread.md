# N63: A vhost-user front end could stop its agent thread

**Found by:** An independent tester (a model), frontends part.

**Symptom:** A front end that made its full eventfd blocking stopped the thread for good. The end of a 6 GiB guest stopped it for 2 s.

**Cause:** `O_NONBLOCK` is shared with the peer. The agent's `munmap` dropped the last reference to the guest's memory, and so freed all of
it.

**Fix:** Kicks are read with `RWF_NOWAIT`. `write` has no such flag for an eventfd, so an interrupt is the completion signal of an AIO poll,
which never blocks. Where the kernel refuses AIO, the agent polls before it writes, which a malicious peer can still race. Another thread
unmaps large regions.

**Cost:** An interrupt is an `io_submit` instead of a `write`. Its cost is not measured.

**Test:** `test_blocking_events_do_not_stop_the_agent` in `tests/regression/test_vhost_user_memory.py`. The stall at a guest's exit has no
test in CI, because it needs gigabytes and a bound on time. In three exits of a 6 GiB guest, a neighbour's longest read took 9 to 17 ms.
