# N355: A repeated attach with `migrate_from` fails after the handover (open)

**Found by.** A lead of an independent tester (a model), clients part, which a developer (a model) reproduced.

**Symptom.** Once the incoming attachment owns the volume, a repetition of the request that opened it returns 409. The attachment is unharmed.

**Cause.** The API and the agent require that the source is the current attachment.

**Fix.** None. Returning the current attachment if the source was the last to end was rejected: the record looks the same after
a detach and a new attach for another guest, and the outdated guest would then migrate onto that guest's attachment. The write
buffer forgets the source at the handover. A fix needs the source's id in the attachment's record, which is a format change.

**Cost.** None.

**Test.** `tests/regression/test_repeated_creation.py::test_attach_for_a_migration_is_repeatable_after_the_handover`, an expected failure.
