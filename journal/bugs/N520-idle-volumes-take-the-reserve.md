# N520: Empty, detached volumes made `fast` commits wait for the disks (fixed)

**Found by:** An independent tester (a model).

**Symptom:** With fifty empty volumes on disks of 8 GiB, a commit took as long as the disks, while health was `ok`.

**Cause:** The reserve was divided among all columns of a disk, and two slots of each share did not count.

**Fix:** Only a column with a writer has a share, and recent writers get most of the pool. See [the ledger](../space-ledger.md).

**Cost:** A volume that has been idle has a smaller grant for its first round trip.

**Test:** `IdleNeighbourTest`.
