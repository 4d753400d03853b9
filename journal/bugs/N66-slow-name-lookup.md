# N66: With the first name server down, etcd was unreachable

**Found by:** An independent tester (a model), reports part.

**Symptom:** Every lookup took 5 s. Commands failed, and a restarted agent never resumed its volumes.

**Cause:** A connection may take 1 s including its lookup, and a lookup that finished later was discarded. RPC connections to a host name
had the same flaw.

**Fix:** A thread keeps the last result for each name, uses it at once, and repeats the lookup in the background at most once per second.
The etcd client waits for its first lookups before its timeouts start, and gives the addresses to libcurl.

**Cost:** After a name has changed its address, one connection attempt goes to the old one. A command waits for the resolver if no name
server answers.

**Test:** `test_command_reaches_etcd_although_name_lookups_are_slow` in `tests/regression/test_host_faults.py`.
