# K21: A file system counted once per sparse disk file

**Found by:** Already recorded by the developers (models).

**Symptom:** Eight sparse disk files on one file system each added all of its free space to `writable_bytes`.

**Cause:** A disk reported only its own usable bytes, so nothing could tell that two disks claimed the same space.

**Fix:** The disk's status has an added field with an id of its file system (boot id and device number), the free space and the disk's claim on it.
`divide_shared_space` scales the claims down for every sum: `writable_bytes`, the rebuild headroom, `firn df` and the check of a drain.
The figures of a single disk stay, because one disk can take all of the free space. Disks of an older server count as before.

**Cost:** 25 bytes per status.

**Later:** Subvolumes, overlays and hosts that shared a file system had several ids. The id now comes from the mount table: the superblock's device for Btrfs, the pool for ZFS, the server and size for a network mount, and the size for an overlay.
Comparing only sizes and free bytes was rejected, because it would merge equal hosts with level fill. A server is identified by the mount option `addr`, so its names do not matter. One that is mounted at two IP addresses, or ZFS datasets exported over the network, still count twice; two equally large file systems of one server count once.
The remainder has no fix with passive evidence: a client sees only the address and the sizes, and those are the same for one server at two addresses and for two equal servers with level fill.
Comparing device numbers would pass the test below, but hosts do not share them. Allocating space on one mount and watching the other fails while both are written. Disk files on network mounts are too rare for that.
ZFS and network mounts are tested only with lines of a mount table.

**Test:** `test_sparse_disk_files_share_the_space_of_their_file_system` in `tests/regression/test_host_faults.py`, and
`SpaceUsageTest.CountsTheFreeSpaceOfAFileSystemOnce`; `test_disk_files_share_the_space_of_a_file_system_across_mounts` and `FileSystemIdTest`.
`test_file_system_that_is_mounted_at_two_addresses_counts_once` is the expected failure of the remainder. It mounts one local device under two sources of the form of NFS.
