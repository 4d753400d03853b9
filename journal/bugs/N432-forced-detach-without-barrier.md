# N432: A forced detach made a volume restorable despite an unsaved flush

**Found by:** An independent tester (a model), review of the fixes of N382 and N300.

**Symptom:** A guest flushed `log` early, and that agent died. After `volume detach --force` or `attach --force` of its unwritten volume `data`, that attachment was restorable although the flush was lost.

**Cause:** Only a detach without `--force` added the barrier of [N300](N300-restore-with-unsaved-writes.md), so the `connection` marker of `log` counted as proof that it was open.

**Fix:** A forced detach adds the barriers too, and waits up to 500 ms for the flushes.

**Cost:** That wait. If a healthy volume needs longer, the attachment is not restorable.

**Test:** `regression/test_unwritten_volume_order.py::test_forced_detach_with_an_unsaved_flush_is_not_restorable`; `test_forced_detach_with_continuous_saved_flushes_is_restorable` covers a healthy guest.
