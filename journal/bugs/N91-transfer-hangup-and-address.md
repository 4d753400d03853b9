# N91: An export stayed attached after SIGHUP, and an import lost its agent

**Found by:** An independent tester (a model), leads part.

**Symptom:** A closed terminal left the volume attached. An import failed if its agent restarted with another address or number of threads.

**Cause:** Only SIGINT and SIGTERM were caught. The address was looked up once.

**Fix:** SIGHUP interrupts like those, unless it is ignored. A transient error looks the address up again.

**Cost:** None.

**Test:** `test_hangup_ends_the_attachment_of_an_export` and `test_import_continues_when_its_agent_returns_at_another_address` in
`tests/regression/test_transfer_files.py`.
