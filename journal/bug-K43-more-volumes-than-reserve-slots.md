# K43: more volumes than reserve slots exhaust the reserve (open)

Recorded by the developers (models). An independent tester (a model) showed it through N72, N320 and N321.

**Symptom.** On small full disks, 42 unused clones each receive one small trim, and one of the trims waits with `cluster_full`.

**Cause.** The first record of a volume takes a whole slot. The reserve has four slots per column, but is at most a quarter of the disk.

**What was done.** Attaches, idle flushes and refused snapshots take no slot, and flattens leave the last quarter of the reserve. A trim or an overwrite must be stored, and an extent belongs to one volume. Not tried: refusing columns beyond the reserve, or sharing extents, which changes the format.

**Test.** `FullClusterAttachTest.MoreVolumesThanReserveSlotsCanSaveATrim`, expected to fail.
