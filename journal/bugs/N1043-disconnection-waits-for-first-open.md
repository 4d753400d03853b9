# N1043: The disconnection of a lost device waited behind its first open

**Found by:** An independent tester (a model).

**Symptom:** A process opened a mapped device for the first time while the agent was down, and the attachment was then lost. That process waited instead of failing, and so did the next `volume map`. No data was affected.

**Cause:** The first open scans the partitions while it holds the disk's mutex, and its read waits for a connection. `KernelNbd::disconnect()` opens the device, so that its index is not reused, and waited for that mutex.

**Fix:** `KernelNbd::fail_requests()` needs no open, and precedes each disconnection of a lost device. One open after the connection would not have sufficed: a resize makes the next open scan again.

**Cost:** That of [N1152](N1152-lost-device-passes-to-another-volume.md).

**Test:** `lose_attachment_during_first_open` in `tests/integration/guest_mapping_faults.sh`.
