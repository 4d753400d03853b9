# N128: `firn scrub` failed while volumes came and went

**Found by.** An independent tester (a model), core part.

**Symptom.** On a healthy cluster in which volumes were created and deleted, the command took minutes and exited with 1.

**Cause.** Each repetition after a failure also scrubbed the volumes that were created since, and some of those were
deleted in turn.

**Fix.** A repetition covers only the volumes that existed at the start.

**Cost.** None.

**Test.** `tests/regression/test_maintenance.py::test_scrub_covers_only_the_volumes_of_its_start`
