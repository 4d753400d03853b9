# N370: A new volume got the settings of a deleted one

**Found by:** An independent tester (a model), review of the fix of N354.

**Symptom:** A creation without options overlapped the deletion of a `durable` volume with that name and a rate limit. The new volume had both settings.

**Cause:** The fix of N354 copied the settings of the existing volume into a request that could still create a volume.

**Fix:** A request that the copy has changed is not sent to the controller. The client compares it with the record, and waits for a creation in progress, [up to 30 s](N437-repeated-creation-timeout.md).
A first fix sent it with `must_exist`, which a controller of an earlier release ignores.

**Cost:** Such a creation fails and must be repeated.

**Test:** `regression/test_repeated_creation.py::test_new_volume_does_not_get_the_settings_of_a_deleted_one` and `test_copied_settings_are_not_sent_to_a_controller`.
