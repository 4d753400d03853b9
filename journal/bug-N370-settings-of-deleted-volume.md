# N370: A new volume got the settings of a deleted one

**Found by:** An independent tester (a model), review of the fix of N354.

**Symptom:** A creation without options overlapped the deletion of a `durable` volume with that name and a rate limit. The new volume had both settings.

**Cause:** The fix of N354 copied the settings of the existing volume into a request that could still create a volume.

**Fix:** A request that the copy has changed sets `must_exist`. The client compares its other parameters itself, because an earlier controller ignores that field.

**Cost:** Such a creation fails and must be repeated. With a controller of an earlier release, one whose other parameters all match can still get the settings.

**Test:** `regression/test_repeated_creation.py::test_new_volume_does_not_get_the_settings_of_a_deleted_one`.
