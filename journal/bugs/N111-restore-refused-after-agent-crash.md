# N111: one crash of the agent made the libvirt hook refuse a saved guest

**Found by** an independent tester (a model), clients part.

**How it showed.** After `virsh managedsave` and a crash of the agent, `virsh start` was refused because the volume "was written" after the image. Nothing had written.

**Cause.** After a crash or a renewal, `last_write_unix_seconds` was the time of the resume.

**Fix.** It is the time that the log records for the last write. The time of the resume remains for a write that only the write buffer held, and for a volume that was never written.

**Cost.** None.

**Test.** `tests/regression/test_recovered_epoch.py::test_last_write_time_outlasts_a_crash_of_the_agent`.
