# N108: Two concurrent `disk add` commands with one name both succeeded

**Found by:** An independent tester (a model), operator part.

**Symptom:** Both disks took columns, and one was missing after the next restart.

**Cause:** Only the command checked the name, against the registered disks. The second addition replaced the link of the first.

**Fix:** The server thread refuses the name of a disk that it serves and that works. Commands that see the same registered disks select the
same thread.

**Cost:** None.

**Test:** `test_at_most_one_of_two_concurrent_additions_gets_a_name` in `tests/regression/test_maintenance.py`.
