# N219: A write survived without the lost flush of a volume that its process had closed

**Found by** an independent tester (a model), review part.

**How it showed.** A process flushed `log` during a partition and closed it. A forced attach lost that flush. The process then opened `data`, and its write was saved.

**Cause.** A new connection was blocked only if the process still had the lost volume open.

**Fix.** The lost flush alone blocks it. That at first also blocked a process that had only opened and closed an incoming attachment, if a forced attach cancelled that migration.
The destination now removes such a marker, unless the process writes to another volume or the source is already known to have ended uncleanly.

**Cost.** A long-running tool that has closed such a volume must also disconnect once from the next volume before it can write to that.

**Test.** `tests/regression/test_lost_flush_order.py::test_write_waits_for_a_lost_flush_of_a_volume_that_the_process_has_closed`.
