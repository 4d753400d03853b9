# N331: After a rename during a salvage, space is freed late (open)

**Found by:** An independent tester (a model), review of the fix of N201.

**Symptom:** The salvage succeeded, but a pending deletion had freed nothing 70 s later.

**Cause:** The salvage records its end under the old name and generation, so the controller waits for `transfer_timeout`.

**Fix:** None tried, for lack of time. Before the fix of N201, such a salvage failed.

**Cost:** None.

**Test:** None yet.
