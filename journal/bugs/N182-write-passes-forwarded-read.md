# N182: On the destination of a migration, a read returned a later write

**Found by** an independent tester (a model), clients part.

**How it showed.** A client sent a read and then its first write, which overlapped it. 13 of 20 reads returned that write.

**Cause.** The write began the handover. The source refused the forwarded read, which the destination repeated after the write. Reads that waited in the endpoint for a renewal had no order against writes either.

**Fix.** A write or trim starts only when every earlier read that overlaps it has completed or has started on the volume. It still asks for the handover at once.

**Cost.** Such a write also waits for the source's answer to that read.

**Test.** `tests/regression/test_migration_flush.py::test_first_write_does_not_pass_a_forwarded_read`.
