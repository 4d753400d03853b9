# N1591: A guest that was saved before its handover could not be restored

**Found by:** An independent tester (a model), by reading. A test confirmed it.

**Symptom:** A guest migrated, did not write, and was saved while the source's detach was delayed. Its restore was refused for good.

**Cause:** The `release` hook detached the incoming attachment, which cancels it, so the image named an attachment that never had the volume.
A handover also counted as a write, which would have made the image look outdated.

**Fix:** After a save, the hook keeps an incoming attachment, and the service detaches it once it owns the volume or is cancelled. A destination starts with its source's time of the last write.

**Cost:** Until the source has ended, a boot on the destination is refused too. The error names the command that gives up the image.

**Test:** `test_guest_that_is_saved_before_the_handover_is_restored` in `tests/regression/test_libvirt_release.py`.
