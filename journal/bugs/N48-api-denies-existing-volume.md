# N48: The API answers 404 for a volume that exists

**Found by.** An independent tester (a model), api part.

**Symptom.** Beside a rename or a detach, and for an undecodable record, also to DELETE. A PATCH that was applied got
409.

**Cause.** The operations use names, and their errors were passed on. The index ignored undecodable records. A disk with
the label of a concurrent change was taken for proof of an old etcd.

**Fix.** A request is repeated, up to five times, if its volume was renamed meanwhile. A change succeeds if the
attachment that it would have told has ended. An id that may belong to an undecodable record is an error, and no project
is deleted then. A refused label is sent again if etcd has later settings.

**Remainder.** While any record was undecodable, an unknown id got 500. The API now asks the disks, and answers 404 if none has a column of that id.

**Cost.** While a record is undecodable, a request for an unknown id queries every disk, and gets 503 if one is silent.

**Test.** `tests/regression/test_name_reuse.py`, the last three tests, and `test_request_outcomes.py`.
