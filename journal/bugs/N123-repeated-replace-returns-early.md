# N123: A repeated `disk replace` returned before the copies existed

**Found by.** An independent tester (a model), operator part.

**Symptom.** The repetition of an interrupted `disk replace` of a dead disk exited with 0 while a column had two copies.
So did a replacement after `declare-lost`.

**Cause.** A lost disk leaves its columns when their repair starts, so the command found no column to wait for.

**Fix.** If a named disk is already lost, the command waits for every degraded column. Nothing records which of them
were that disk's.

**Cost.** Such a repetition also waits for columns that another fault has degraded.

**Test.** `tests/regression/test_maintenance.py::test_replacement_of_a_lost_disk_waits_for_its_running_repair`
