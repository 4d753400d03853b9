# N14: A snapshot command follows its volume to a new name

**Found by.** An independent tester (a model), leads part.

**Symptom.** A rollback that waited at its prompt destroyed a volume that had been renamed in order to keep it.

**Cause.** The controller looked the volume up by id, under any name.

**Fix.** It refuses a snapshot change, a flatten or a new clone unless the volume still has the name in the request. The
API, whose requests have ids, repeats the operation under the new name.

**Cost.** None.

**Test.** `tests/regression/test_name_reuse.py::test_command_fails_if_the_name_passes_to_another_volume`
