# N1042: A device without its mapper waited after the loss of its attachment

**Found by:** An independent tester (a model).

**Symptom:** If `firn-map` had ended and the attachment was then lost, the device held its requests for a year, and no command removed it. No data was affected.

**Fix:** `volume map` and `volume unmap` disconnect the devices of the volume's ended attachments.

**Test:** The second power loss in `tests/integration/guest_mapping.sh`.
