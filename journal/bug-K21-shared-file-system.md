# K21: A file system counted once per sparse disk file

**Found by:** Already recorded by the developers (models).

**Symptom:** Eight sparse disk files on one file system each added all of its free space to `writable_bytes`.

**Cause:** A disk reported only its own usable bytes, so nothing could tell that two disks claimed the same space.

**Fix:** The disk's status has an added field with an id of its file system (boot id and device number), the free space and the disk's claim on it.
`divide_shared_space` scales the claims down for every sum: `writable_bytes`, the rebuild headroom, `firn df` and the check of a drain.
The figures of a single disk stay, because one disk can take all of the free space. Disks of an older server count as before.

**Cost:** 25 bytes per status. A file system that several hosts or Btrfs subvolumes share has several ids, and still counts more than once.

**Test:** `test_sparse_disk_files_share_the_space_of_their_file_system` in `tests/regression/test_host_faults.py`, and
`SpaceUsageTest.CountsTheFreeSpaceOfAFileSystemOnce`.
