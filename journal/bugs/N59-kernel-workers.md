# N59: One hung block device made all disks of its thread missing

**Found by:** An independent tester (a model), runtime part.

**Symptom:** Once the queue of the device was full, the syncs of healthy disks never started.

**Cause:** io_uring gives each blocked request a kernel worker, from a pool of four per processor that all disks of a ring share.

**Fix:** The limit of the pool is raised above what the windows of the disks can have in flight.

**Cost:** A hung device can hold several hundred sleeping kernel threads.

**Test:** `UringTest.BlockedKernelWorkersDelayNoOtherDisk`.
