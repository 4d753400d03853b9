# N1112: A full file system on one of three servers stopped all writes

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After a restart of the server whose file system was full, writes waited with `cluster_full`. While that server was down, they continued on two copies.

**Cause:** A member was marked absent only after it had refused an admitted write. One that stated its lack of space in time got no such write.

**Fix:** When a write has waited for 10 s and every column is full, `FullMemberExcluder` marks the member with the full file system absent in one column. The other members must have a tenth of their disks free, so that a cluster
which fills evenly keeps three copies. It uses the writer's existing transition, with the check that the two others are complete.

**Cost:** New data then has two copies until the file system has space again. A disk that is itself full still stops the writes.

**Test:** `KnownFileSystemTest.WritesContinueBesideAServerThatStatesAFullFileSystem`.
