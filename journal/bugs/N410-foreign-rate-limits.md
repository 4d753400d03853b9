# N410: A project's token read another project's rate limits

**Found by:** An independent tester (a model), clients part.

**Symptom:** `createVolume` with the name of another project's volume and `iops_burst: 1` returned a validation error that named that volume's `iops_limit`. `bandwidth_burst` disclosed `bandwidth_limit`.

**Cause:** The fix of N354 copies the settings of the existing volume into the request, and validated against them before any check of the project. The fix of N370 did not change that.

**Fix:** Only a volume of the token's project supplies settings. The reply to an invalid request is the same as for an unused name, and a valid one gets 409.
A review of the other API handlers found no sibling: they resolve a volume through the project check first, and a rename or creation reveals only that a name is in use.

**Cost:** None.

**Test:** `tests/regression/test_repeated_creation.py::test_creation_does_not_depend_on_the_settings_of_another_project`.
