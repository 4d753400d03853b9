# K38: A hung file system blocked its server thread

**Found by:** Already recorded by the developers (models).

**Symptom:** With the FUSE daemon under one disk file stopped, all disks of that server thread became `missing`.

**Cause:** The event loop called `fstat` and `fstatvfs`, and io_uring starts a transfer on the submitting thread. Each can wait for the daemon.

**Fix:** Except on ext4, XFS, Btrfs, tmpfs and overlayfs, a helper thread reads the status, and kernel workers start the transfers.
The loop waits 20 ms for a status, and then uses the previous one. Moving only the status calls was not enough.

The earlier test froze ext4 under a server with fault injection, which maps an undo log from the same file system. Without fault injection
that test passes before this fix too, on Linux 7.3.

Opening a disk blocked the loop too, and now runs on a helper thread. At a server's start, a disk that does not open within 5 s counts as
stalled, and is opened in the background.

A server's start, and the recording of an added disk, look up each disk's path on a helper thread. After 1 s the path counts as present, and the opening reports the disk as stalled.

**Not covered:** A hung device under a local file system may still block the thread. An attempt did not show it: with ext4 on a loop device whose backing FUSE daemon was stopped, the thread's other disk stayed up
when idle (`test_hung_device_under_ext4_stops_only_its_own_disk`), and in three runs under writes with flushes. XFS, Btrfs and a full device queue were not tried. Kernel workers for those transfers would add a handover to each, which is not measured. With fault injection, disks open on the loop.

**Cost:** On the other file systems, a thread per status call and a handover per transfer. Not measured.

**Test:** `test_hung_fuse_file_system_stops_only_its_own_disk`, `test_server_starts_beside_a_file_system_that_hangs_in_lookups`, and
`test_adding_a_disk_on_a_frozen_file_system_stops_no_other` and the test after it, in `tests/regression/test_host_faults.py`.
