# N129: A clone skipped the quota beside a deletion (partly fixed)

**Found by.** An independent tester (a model), clients part.

**Symptom.** A tenant deleted an empty volume and created a clone of that name at the same time. The charge reached 128
MiB under a quota of 40 MiB.

**Cause.** Any existing record of the name made the request a repetition, which needs no room. The controller then found
no record, and created the clone.

**Fix.** Only a request with the parameters of the existing volume is a repetition. Still open: such a request creates
an equal clone if the original is deleted meanwhile, and by reading a snapshot likewise. A request field that forbids
the controller to create would close that; it was not tried.

**Cost.** None.

**Test.** `tests/regression/test_tenant_limits.py::test_clone_that_races_with_a_deletion_keeps_the_quota`, whose second
case is expected to fail.
