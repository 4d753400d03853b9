# K61: Garbage of a busy volume counted as live data

**Found by:** The developers (models), in a weakened test of [K33](K33-stall-after-a-server-died.md).

**Symptom:** On small disks with 56 to 58% live data, `no_rebuild_space` appeared falsely and `writable_bytes` was too low, in 16 of 40 simulator draws.

**Cause:** Live data is a disk's used bytes less the garbage that its volumes report. A volume of 211 to 219 slots showed three errors.

| Error | Slots |
|---|---|
| The disks were probed one etcd request before the volumes. Extents that were deleted in between were used, but no longer garbage | up to 20 |
| Open map and cold extents counted whole, although packing frees all but three of them on full disks | 5 to 17 |
| A checkpoint has removed extents, and its manifest has not reached the disks | up to 17 |

**Fix:** All probes start together. A volume reports what packing would free as garbage. Then 2 of 100 draws showed a false report, both at 58% and during writes.

**The third error:** Counting those extents as garbage until the manifest is confirmed was rejected: beside a dead member that takes a second, during which repairs
would count freed space twice. The reports now take [each column's size from its volume](../space-reports.md), and call the rest pending.

**Cost:** `firn status` probes the disks one etcd request later. Repairs and rebalancing also count the packable bytes as garbage, although only full disks make a volume pack.

**Test:** `LiveBytesTest`. `WellFilledClusterTest` permits no false report.
