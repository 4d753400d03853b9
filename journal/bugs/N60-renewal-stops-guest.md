# N60: a renewal stopped the guest after a hung disk, or while etcd was full

**Found by** independent testers (models), runtime and leads parts.

**Cause.** A payload that was still referenced, by a call that a hung disk never answered, kept the old mapping of the write buffer and so its
lock, and the resume could not open the file. Separately, the agent gave up its writer after it had only read etcd, and then could not record the next generation.

**Fix.** A resume in the same process reuses the old mapping, so the referenced segments stay out of use and no second lock is needed. Before a renewal the
agent sends a transaction whose comparison cannot hold. A full etcd refuses it, and the renewal is put off.

Recording the new generation first was rejected: the old writer could read that record, count itself as fenced, and refuse a waiting write, which ends the attachment.

**Not covered.** If etcd fails or fills up during the renewal itself, which normally takes milliseconds, the guest waits for it, as after a restart of the agent.

**Cost.** One more request to etcd per renewal.

**Tests.** `WriteBufferTest.OpensAgainWhileAnEarlierPayloadIsPinned`, and `tests/regression/test_renewal.py::test_guest_runs_on_while_a_full_etcd_prevents_the_renewal`.
