# N1375: `volume unmap` ignores a device that is open only through `mmap()`

**Found by:** An independent tester (a model).

**Symptom:** A process mapped the whole device and closed its descriptor. The command succeeded, the process's later write was lost, and its `msync()` failed. 0.2.0 has it too.

**Cause:** `find_user()` reads only `/proc/PID/fd`, and `BLKRRPART` detects only open partitions. By reading, descriptors in an io_uring file table or in another PID namespace are missed too.

**Fix:** The kernel decides. The command sets `NBD_CFLAG_DISCONNECT_ON_CLOSE` and closes its own descriptor. If the device is still configured, it has another reference, and the command clears the flag and refuses.
That replaces `BLKRRPART`. `find_user()` also reads `/proc/PID/map_files`, so the error names the process and a shutdown waits for it. That alone would have missed the other two kinds of holder.

**Cost:** An unmap checks every memory mapping of the host. If the command is killed between its two netlink messages, the device is disconnected at its last close.

**Test:** `unmap_device_without_descriptor` in `tests/integration/guest_mapping_faults.sh`.
