# N542: Large sectors failed without a cause, and idle daemons counted as I/O wait

**Fix:** Opening a block device queries its logical sector size, and refuses more than 4 KiB. `statx` would also cover files, but was not used: a file system may
report an alignment above 4 KiB and still accept smaller requests.

A thread sleeps with `IORING_ENTER_NO_IOWAIT` where the kernel has it, from Linux 6.15. liburing 2.3 cannot pass that flag, so the ring calls `io_uring_enter2` itself.
Polling the ring's descriptor instead would work on older kernels, but adds a system call to every sleep.

**Tests:** `test_device_with_large_sectors_is_refused_with_their_size` and `test_idle_server_does_not_count_as_io_wait`.
