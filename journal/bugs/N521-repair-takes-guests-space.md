# N521: Guests paused on a well-filled cluster that lost a server (fixed)

**Found by:** An independent tester (a model).

**Symptom:** With 85% live data on eight disks of 800 MiB, writes paused for 5 to 14 s.

**Cause:** The pauses began before the failure: the reserve and the open extents of 18 columns per disk left no space for garbage. Above 90%, a disk could also
become 1% fuller than the other members of the copied column, so copies of small columns filled all disks in steps.

**Fix:** [Chunks](../chunks.md) and [the ledger](../space-ledger.md) remove the first cause; the longest pause was then 0.33 s. Above 90%, a copy now starts only if every column of the disk has another member that is as full.

**Cost:** On a full cluster, more columns wait for their third copy.

**Test:** `SpaceReservationTest.RepairLeavesGuestsTheirSpace`.
