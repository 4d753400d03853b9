# Live, open and pending bytes

**Problem:** The reports called every used byte live that no volume reported as garbage. That included the unwritten part of open extents ([N362](bugs/N362-open-extents-count-as-live.md)),
and extents that a volume had deleted but its disks still had ([K61](bugs/K61-live-data-overstated.md)). The difference of two samples from different instants was also wrong by whatever changed between them.

| Option | Verdict |
|---|---|
| Disks sum the written blocks of their extents | Rejected. They cannot tell garbage, and the unwritten part of a closed extent would be subtracted twice |
| Volumes report deleted extents as garbage until the manifest is confirmed | Rejected earlier: repairs would count that space twice |
| Volumes report each column's extent count and live bytes, and disks each column's used bytes | Chosen |

**Design:** A replica's occupied bytes are its column's extents less the garbage, both from one reply of the volume. The disk's figure only caps them. What the disk has beyond those extents is pending,
and so is a replica of a deleted volume, or on a disk that is no member any more. Occupied bytes that are not live are open.
A detached volume's record has only its total of written blocks, which is divided in proportion to the replicas' sizes. Whatever no volume accounts for is live.

`disk_full`, `writable_bytes`, the rebuild headroom, the check of a drain and the alerts use the occupied bytes, because no other volume can use an open extent.
The controller's placement, repair and rebalancing keep their estimate, in which pending bytes are still taken.

| Simulator | Before | After |
|---|---|---|
| `WellFilledClusterTest`: draws with a false report, of 24 | 2 | 0 |
| The same, of 24 further draws at 58% without a delay | not run | 0 |
| 80 light writers: live share of a disk | 32% | under 5%; the rest is open |

**Costs:** 12 bytes per column in a volume's status, and 20 per replica in the disk probes of a report. The controller's periodic probes do not list columns.
