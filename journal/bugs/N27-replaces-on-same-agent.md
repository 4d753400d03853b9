# N27: the API's `replaces` did not fence an attachment on the same agent

**Found by** an independent tester (a model), api part.

**How it showed.** The request returned 200 with the attachment that it should replace, and both guests wrote.

**Cause.** An agent that has the volume treats every attach as a repetition, which is right for `volume attach --force`.

**Fix.** The API's request says that the agent's own attachment is to be replaced too. The agent lets it save its writes, as for any
forced attach, and then claims the volume. A repeated request returns the new attachment. If an agent of an earlier release returns the old one, the API answers 409.

**Cost.** None.

**Test.** `tests/regression/test_forced_attach.py::test_api_replaces_an_attachment_on_the_same_agent`.
