# N514: A flapping server was never replaced

**Found by:** An independent tester (a model).

**Symptom:** A server that was down for 12 of every 17 s stayed in its columns.

**Cause:** Each answer restarted the grace period.

**Fix:** The controller sums the outages in a window, and drains the disks. See [the design](../double-faults.md).

**Test:** `UnreliableDiskTest`.
