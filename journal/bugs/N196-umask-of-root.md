# N196: With a restrictive umask, root wrote files that the daemons could not read

**Found by.** An independent tester (a model), review of the fix of N190.

**Symptom.** After `cluster init` or `issue-certificates`, no daemon started. A new token was answered with 401.

**Cause.** These files belong to root, and their mode was reduced by the umask.

**Fix.** The mode is set explicitly. Keys still have 0600, and `/etc/firn` 0700.

**Cost.** None.

**Test.** `test_daemon_user_can_read_what_root_writes_with_a_restrictive_umask` in `tests/regression/test_packaged_agent.py`.
