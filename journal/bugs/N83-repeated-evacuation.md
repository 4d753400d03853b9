# N83: a repeated evacuation exited with 0 and left a volume attached without a socket

**Found by** an independent tester (a model), migration part.

**Cause.** The recovering agent crashed, and resumed the evacuation's attachment. The repetition looked only for volumes of the evacuated agent.

**Fix.** The `transfer_id` of these attachments is derived from the evacuated agent's name, and a repetition evacuates the volumes that have it.

**Cost.** None.

**Test.** `tests/regression/test_forced_attach.py::test_repeated_evacuation_ends_its_own_attachment`.
