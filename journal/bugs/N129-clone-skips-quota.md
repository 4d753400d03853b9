# N129: A clone skipped the quota beside a deletion

**Found by.** An independent tester (a model), clients part.

**Symptom.** A tenant deleted an empty volume and created a clone of that name at the same time. The charge reached 128
MiB under a quota of 40 MiB.

**Cause.** Any existing record of the name made the request a repetition, which needs no room. The controller then found
no record, and created the clone.

**Fix.** Only a request with the parameters of the existing volume is a repetition. A repetition of a volume or snapshot carries
`must_exist`, and fails with `conflict` if the original has gone. That also ends the unbounded variant with a rename instead of a deletion,
which another independent tester (a model) found in a review.

**Cost.** One added field in two requests. An earlier controller or agent ignores it.

**Test.** `tests/regression/test_tenant_limits.py::test_clone_that_races_with_a_deletion_keeps_the_quota` and
`test_snapshot_that_races_with_a_deletion_keeps_the_quota`.
