# K78: No sanitizer ran vhost-user-blk (partly fixed)

**Found by:** The review of the tests of commit 5078e2d (model-labelled).

**Symptom:** No failure. The sanitizers ran only process tests of NBD.

**Cause:** The list in `.ci/run` predated vhost-user-blk.

**Fix:** It now has a test of that front end. The restarts with requests in flight passed under both sanitizers once.
The rolling upgrade in CI still uses one build twice, because a checkout may lack the history, and some tests still need root.

**Cost:** One more test per sanitizer.

**Test:** `test_attachments_of_volumes_and_snapshots`.
