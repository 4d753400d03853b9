# N87: An image from before a growth did not open on the grown device

**Found by:** An independent tester (a model), storage part.

**Symptom:** After such an image was restored, the server reported that both copies of a journal batch were damaged.

**Cause:** The disk grew again to the same journal offsets, of which only the first 128 KiB were cleared. The reader took the batches of the
earlier growth behind them as proof of damage.

**Fix:** A growth reads the new journal areas and zeroes each MiB that holds a batch.

**Cost:** A growth reads the new journal once.

**Test:** `test_image_from_before_a_growth_opens_on_the_grown_device` in `tests/regression/test_disk_opening.py`.
