# N437: A repeated creation gave up before the first one

**Found by:** An independent tester (a model), review of the fixes of N390 and N370.

**Symptom:** One of three servers paused for 9 s during a creation. A repetition that inherited a setting failed after 6 s, and the first request succeeded.

**Cause:** The fix of [N370](N370-settings-of-deleted-volume.md) waited for `takeover_timeout`, and the controller waits for `create_timeout`.

**Fix:** The client waits for `create_timeout`.

**Cost:** A repetition that fails takes 30 s instead of 6 s.

**Test:** `regression/test_repeated_creation.py::test_repeated_creation_waits_as_long_as_the_first`.
