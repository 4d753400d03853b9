# N67: A stalled reader of the log stopped the volumes

**Found by:** An independent tester (a model), reports part.

**Symptom:** With a full pipe on stderr, the next message blocked the event loop.

**Cause:** Messages were written synchronously.

**Fix:** Servers, agents and controllers write the log on a thread of their own, through a queue of 4,096 messages that drops the oldest.

**Cost:** A crash can lose the messages of its last moment. Failed checks are still printed directly.

**Test:** `test_server_runs_while_nobody_reads_its_log` in `tests/regression/test_host_faults.py`.

**Review:** The first version did the same in the API. An independent tester (a model) showed that a deletion could then succeed without
its record, so the API still waits for its log: `test_api_makes_no_change_before_its_record_is_written`.
