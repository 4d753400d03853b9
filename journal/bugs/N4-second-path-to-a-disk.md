# N4: A second path to a disk rolled its journal back

**Found by:** An independent tester (a model), storage part.

**Symptom:** A refused `disk add` of another path to a disk in use, a second server, or two paths in `server.disks` destroyed or rolled back
the journal. On three servers, old content was then served with health `ok`.

**Cause:** Opening a disk starts a new journal segment, and happened before any check of its id. The file lock covers only one path, and the
check for equal ids covered only one thread.

**Fix:** `open_disks` inspects, then checks, then locks, and only then writes. The check asks the registered address whether the disk runs
there, and for `disk add` also whether etcd has it as anything but missing. The lock is an abstract Unix socket named after the disk id, so
it covers all threads and processes of a host without etcd. Formatting is serialized per host and inspects again, because two paths to an
empty device would draw two ids.

**Cost:** A server that starts without etcd waits 2 s longer. A copy cannot take over from a paused original on the same host.

**Remainder:** A device that was configured on two hosts was still opened if the starting server could not reach etcd or the other host.
The superblock now [names its host](../disk-host.md).

**Test:** The first four tests of `tests/regression/test_disk_opening.py`, and `DiskHostTest`.

**Later:** `firn disk release` succeeded while the previous host wrote, and two servers then wrote for up to 7 s. It now [monitors the device first](../disk-host.md#monitoring-before-a-release),
which costs 10 s per command. The tests are `DiskHostTest.ReleaseIsRefusedWhileAnotherHostAppends` and `ReleaseIsRefusedWhileAnotherHostIsIdle`.

**Still open:** A paused host leaves the device exactly as one that is off, so no observation can tell them apart. Only a reservation in the device could stop its next write. The command therefore demands the operator's confirmation.
`DiskHostTest.ReleaseIsRefusedWhileAnotherHostIsPaused` is expected to fail.
