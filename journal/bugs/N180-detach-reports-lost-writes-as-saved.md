# N180: A detach succeeded although its attachment had lost writes

**Found by** an independent tester (a model), clients part.

**How it showed.** An agent was cut off. While `volume detach` waited for it, `agent evacuate` took the volume. The detach exited with 0, and an acknowledged write was gone.

**Cause.** After a failed request, the command took any end of the attachment for a clean one. So did the detach of an incoming attachment that had become the owner.

**Fix.** Without a reply from the agent, the command succeeds only if the volume's record proves a clean end, or still has the attachment as `lost`, which it reports.
Otherwise it fails with `conflict`. The API shares this code.

**Cost.** An agent of 0.1.0 records no such proof, so a detach that races with its clean end fails too. As before, a detach that starts after the end succeeds, and does not tell how the attachment ended.

**Test.** `tests/regression/test_forced_attach.py::test_detach_of_an_attachment_that_ends_meanwhile`.
