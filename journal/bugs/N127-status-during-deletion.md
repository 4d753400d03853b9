# N127: `firn status` reported an error while a volume was deleted

**Found by.** An independent tester (a model), core part.

**Symptom.** A healthy cluster had the health `error` in some reports during deletions.

**Cause.** The report read the volume's record before the deletion, and the disks after it.

**Fix.** If a disk lacks a column, the records are read again, and a volume that was deleted meanwhile leaves the
report.

**Cost.** A second listing of the volumes while a disk lacks a column.

**Test.** `tests/regression/test_maintenance.py::test_status_is_ok_beside_a_deletion`
