# N1223: With authentication, a restart of etcd left it unavailable

**Found by:** an independent tester (a model).

**Cause:** Each thread, and each request of the API, had its own token. An authentication was abandoned after 2 s and repeated, while etcd still hashed the earlier password.

**Fix:** A process has one token, and at most one running authentication per member, which outlives its callers for up to a minute.

**Cost:** None. Each command still costs etcd one hash.

**Tests:** `test_threads_of_a_server_share_one_authentication` and `test_slow_authentication_is_not_repeated`.
