# N355: A repeated attach with `migrate_from` failed after the handover (partly fixed)

**Found by.** A lead of an independent tester (a model), clients part, which a developer (a model) reproduced.

**Symptom.** Once the incoming attachment owned the volume, a repetition of the request that opened it returned 409. The attachment was unharmed.

**Cause.** The API and the agent required that the source is the current attachment.

**Fix.** An attachment's record has the optional field `source_id`. The agent returns the attachment that has replaced this source, while the volume
still has the source's content. Testing only that the source was the last to end was rejected: the record looks the same after a detach and a new attach for another guest.

After the destination's first write the request is still refused, and must be. It cannot be told from a second migration of the source's
guest, whose memory does not match the volume any more. A caller that has started a guest has also received its reply.

**Cost.** A record gains 31 bytes from a migration until the detach. A process of an earlier release drops the field when it rewrites the record, and the repetition then fails as before.

**Test.** In `tests/regression/test_repeated_creation.py`, `test_attach_for_a_migration_is_repeatable_after_the_handover` and `test_outdated_guest_cannot_migrate_after_the_handover`.

**Open.** The repetition after the first write needs a request id in the attach and in the record; that was not tried. `tests/regression/test_migration_repetition.py` is an expected failure.
