# N57: One hung disk closed the window of its whole server

**Found by:** An independent tester (a model), runtime part.

**Symptom:** With three servers of two disks, all writes stopped although whole columns existed.

**Cause:** The appends that the disk never answered stayed counted in the window of its server. Once that had shrunk below them, no reply
could open it.

**Fix:** When a server answers anything while its window is closed, and both it and a disk have not ended their oldest request for 500 ms,
the appends of that disk stop counting for the server. The window of the disk still bounds them.

**Cost:** Writes can still pause for about a second at the start of the hang.

**Test:** `BackpressureTest.HungDiskDoesNotCloseTheWindowOfItsServer`.

The pause did not show at 13 MB/s on disks of 20 MB/s: no write took 1 ms in nine runs of `FaultPauseTest.HungDiskOfAServerWithTwoDelaysNoWrite`. A guest that saturates the disks was not measured.
