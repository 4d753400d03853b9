# N69: an agent did not restart while its socket directory's file system was full

**Found by** an independent tester (a model), reports part.

**Cause.** It rewrote the file by which commands find the local agent, and exited if that failed.

**Fix.** An unchanged file is left alone. An outdated one is removed, and a failure to write the new one is logged: commands then find the agent through etcd.

**Cost.** None.

**Test.** `tests/regression/test_agent_identity.py::test_agent_resumes_when_it_can_write_no_file`.
