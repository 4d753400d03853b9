# N1681: Concurrent creations overcommit a disk whose labels have lowered its maximum of columns (open)

**Found by:** an independent tester (a model), who tried to break the fixes of N1533 and N1215.

**How it showed:** On four disks of 64 MiB with often attached volumes, two of twelve concurrent creations stayed `creating` until disks were added.

**Cause,** from reading: Each new label lowers the maximum further, and `Disk::get_column_count_max` allows for only one. No fix has been tried.

**Test:** None yet.
