# N15: A repeated rollback undoes a later one

**Found by.** An independent tester (a model), api part.

**Symptom.** After rollbacks to A and to B, a repetition of the first request replaced the content again.

**Cause.** `last_attachment_id` changed only with attachments.

**Fix.** A rollback adds an id to the volume's ended attachments, derived from the request's `last_attachment_id` and
snapshot. So it outdates every earlier request, while its own repetition is recognized and accepted. Earlier releases
understand such a record.

**Cost.** An API client must read `last_attachment_id` again between two different rollbacks. A rollback takes one of
the 16 entries for ended attachments.

**Test.** `tests/regression/test_snapshot_requests.py::test_repeated_rollback_does_not_undo_a_later_one`
