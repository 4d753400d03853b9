# N355: A repeated attach with `migrate_from` failed after the handover

**Found by.** A lead of an independent tester (a model), clients part, which a developer (a model) reproduced.

**Symptom.** Once the incoming attachment owned the volume, a repetition of the request that opened it returned 409. The attachment was unharmed.

**Cause.** The API and the agent required that the source is the current attachment.

**Fix.** An attachment's record has the optional field `source_id`. The agent returns the attachment that has replaced this source, while the volume
still has the source's content. Testing only that the source was the last to end was rejected: the record looks the same after a detach and a new attach for another guest.

After the destination's first write, the same arguments may also be a second migration of the source's guest, whose memory does not match the volume
any more. Only the caller knows which, so it passes a request id, whose checksum the attachment's record keeps. Without the same id the request is refused.
Deriving the attachment's id from the request id would need no field, but would reuse the id of a cancelled attachment.

**Cost.** A record gains 31 bytes from a migration until the detach. A process of an earlier release drops the field when it rewrites the record, and the repetition then fails as before.

**Test.** In `tests/regression/test_repeated_creation.py`, `test_attach_for_a_migration_is_repeatable_after_the_handover` and `test_outdated_guest_cannot_migrate_after_the_handover`.
`test_migration_repetition.py` covers the request id.
