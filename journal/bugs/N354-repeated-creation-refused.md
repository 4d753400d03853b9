# N354: A repeated clone failed after its parent's settings had changed

**Found by.** A lead of an independent tester (a model), clients part, which a developer (a model) reproduced.

**Symptom.** An identical `createVolume` request returned 409 after the rate limits of the parent, or the cluster's defaults, had changed.

**Cause.** The repetition derived its omitted settings again, and compared them with the existing volume.

**Fix.** Omitted rate limits match those of the existing volume, and an omitted flush mode matches `durable`.

**Cost.** A request that omits these settings also returns a volume that was created with explicit ones. A repetition is still
refused if it would now create a `durable` volume and the existing one is `fast`, or would create it in another project.

**Test.** `tests/regression/test_repeated_creation.py::test_creation_is_repeatable_after_its_inherited_settings_change`
