# N302: An agent restart counted as a write, and a saved guest was refused

**Found by:** An independent tester (a model), clients part.

**Symptom:** A restore was refused for good after an agent crash, if a hot-plugged volume had never been written, and after any restart during an attachment that only read.

**Cause:** A resumed attachment could not tell whether it had written before. It reported the resume as its last write if the log had no time, and always recorded a change of the content.

**Fix:** The write buffer records the sequence number up to which every operation was a flush. If that is the commit mark, the resume is neither a write nor a change. Earlier releases do not advance the field, so each of their operations counts as a write.

**Cost:** A new field at offset 536 of the write buffer, which earlier releases ignore, and the fixture `version-3`. `last_write_unix_seconds` can be `null` after a crash.

**Test:** `test_guest_with_an_unwritten_hot_plugged_volume_is_restored_after_an_agent_crash` in `tests/regression/test_libvirt_hot_plug.py`, and `test_agent_restart_counts_as_a_content_change_only_after_a_write` in `tests/regression/test_recovered_epoch.py`.
