# N1152: A lost mapped device passed to another volume

**Found by:** An independent tester (a model).

**Symptom:** An attachment was lost while its device was closed. The next `volume map` of another volume got the same path, so users of the first device read and overwrote that volume.

**Cause:** The mapper disconnected the device, and the kernel frees the index of a closed, disconnected device at once.

**Fix:** The device stays configured and fails its requests. Only `volume unmap` disconnects it. [The lifetime of a mapped device](../mapped-device-lifetime.md) has the options.

**Cost:** A lost device occupies its index until `volume unmap`. A request that waited fails up to 6 s later than before, and `volume map` and `volume unmap` take 1 s longer for each lost device of their volume.

**Test:** `lose_attachment_of_closed_device` in `tests/integration/guest_mapping_faults.sh`.
