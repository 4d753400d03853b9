# N1375: `volume unmap` ignores a device that is open only through `mmap()` (open)

**Found by:** An independent tester (a model).

**Symptom:** A process mapped the whole device and closed its descriptor. The command succeeded, the process's later write was lost, and its `msync()` failed. 0.2.0 has it too.

**Cause:** `find_user()` reads only `/proc/PID/fd`, and `BLKRRPART` detects only open partitions. By reading, descriptors in an io_uring file table or in another PID namespace are missed too.

**Fix:** Not attempted. The proposal is to compare the targets of `/proc/PID/map_files` as well.

**Test:** None yet. The case needs a guest kernel.
