# N1153: `volume unmap` ignored an open partition

**Found by:** An independent tester (a model).

**Symptom:** The command succeeded while a process had `/dev/nbd0p1` open, and dropped that process's cached writes.

**Cause:** It compared the text of the links in `/proc` with the path of the whole device. A loop device and a container's own device node were missed too.

**Fix:** It compares the device numbers of the disk and its partitions, with open files and with the backing files of loop devices. It then has the kernel read the partition table again, which fails while any partition is open.

**Cost:** One `statx` per open file of the host, instead of one `readlink`.

**Test:** `unmap_device_with_indirect_users` in `tests/integration/guest_mapping_faults.sh`.
