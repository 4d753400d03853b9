# K43: more volumes than reserve slots exhaust the reserve (fixed)

Recorded by the developers (models). An independent tester (a model) showed it through N72, N320 and N321.

**Symptom.** On small full disks, 42 unused clones each receive one small trim, and one of the trims waits with `cluster_full`.

**Cause.** The first record of a volume takes a whole slot. The reserve has four slots per column, but is at most a quarter of the disk.

**What was done.** Attaches, idle flushes and refused snapshots take no slot, and flattens leave the last quarter of the reserve. A trim or an overwrite must be stored, and an extent belongs to one volume. Not tried: refusing columns beyond the reserve, or sharing extents, which changes the format.

**Tried.** A trim of a volume without extents frees nothing, so it could wait in admission. In the test's setup, with 21 free slots:

| The trim waits | Trims of 42 that completed | Free slots after 130 s |
|---|---|---|
| Never, as now | 19 | 2 |
| In the last quarter of the reserve | 19 | 2 |
| Without a grant | 1 | 21 |

In all three, a neighbour with an open extent could still trim and was recovered. The last rule protects the reserve, but stops trims that complete now, so it was not kept.
No rule can pass the test: 42 volumes need 42 slots, and twice that after their checkpoints, which is about the whole disk.

**Fix.** With [chunks](../chunks.md), a first record takes 256 KiB, and [the reserve](../space-ledger.md) has a chunk for each attached column.

**Test.** `FullClusterAttachTest.MoreVolumesThanReserveSlotsCanSaveATrim`.
