# N430: With a slow etcd, a handover waited without end

**Found by:** An independent tester (a model), review of the fixes of N382 and N300.

**Symptom:** The source's process flushed `log` every 5 ms and had `data` open. With etcd answering 70 to 120 ms late, a write on the destination of `data` waited until those flushes ended.

**Cause:** A regression of the barrier of [N300](N300-restore-with-unsaved-writes.md). The handover added it and failed at once. It ended 200 ms later, before the repeated request arrived, and `log` flushed early again.

**Fix:** The request waits up to 2 s for its own barrier, and extends it meanwhile. It does not hold the volume's lock during that wait, and repeats the check afterwards.

**Cost:** While the flushes cannot be saved, a destination with a waiting write notices a cancellation from another host up to 2 s later.

**Test:** `regression/test_unwritten_volume_order.py::test_handover_completes_with_a_slow_etcd_and_continuous_flushes`.
